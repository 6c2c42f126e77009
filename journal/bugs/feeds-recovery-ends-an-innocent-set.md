# A recovery ended the whole AS set of an innocent buyer

**Found by** a model acting as tester of routes, feeds and exports.

**How it showed.** A holder bought a stolen block, and then added 300 members to its set. After the recovery the set was gone, with the members from before the theft.

**Cause.** The command put the page at the highest address that the served state gave the holder. The page fell with the block, and the edit that listed it stood.

**Fix.** [Version 7 of the rules](../rules-7.md) keeps a set under its AS number. `rules.DraftSet` is a function of the arguments and the stamp, and reads no state.

**Test.** `TestARecoveryLeavesASetAsItsHolderSignedIt`, and the seeded `TestSetsAreWhatTheirCommandsMeanBeforeAndAfterARecovery`, which was seen failing under version 6. The script exits 0.

**Cost.** It holds once the trustees adopt version 7, and members' programs must be upgraded to read or change sets. A page that was logged under version 6 can still fall.
