# A replacement that had taken effect was refused with "no replica has key"

**Found** when `TestLeaderIsReplacedUnderLoad` failed once on a starved machine, by a model acting as tester of the fixes to replicas. Twelve `operator replace` commands at once later showed it under a leader of 0.13.0, and not under one with the fix.

**Cause.** The old key loses its place at once, and the replacement is listed only after a snapshot. A request that was repeated in between found neither.

**Fix.** Before it judges a key that has no place, the leader commits an empty entry, which waits for the list.

**Test.** `TestAReplacementThatIsRepeatedBeforeItIsStoredIsNotRefused`.
