# A round that the witnesses showed they never signed was the only choice

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** With the log key, two honest mirrors took a round that no witness saw. The only ruling kept it, and `trustee check` called the witnessed head wrong, even with `--give-up`.

**Cause.** The witnesses' denial only took a round off the list of those at risk. Two mirrors still put it first, which removes every shorter choice.

**Fix.** A round that a quorum denies has no claim to come first. The refusal lists it beside the witnessed head, and the trustees choose.

**Why it is not simply dropped.** The witnesses deny one checkpoint, not its entries. They may have signed an extension that two mirrors saved, of which one is gone and one has rolled back.

**Test.** `TestTwoMirrorsForceNoRoundThatTheWitnessesShowTheyNeverSigned`, seen failing.
