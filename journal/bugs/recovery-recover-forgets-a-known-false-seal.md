# A recovery dropped the false seal that an earlier release had found in its directory

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** An audit of 0.11.0 found a false seal that a true one followed. This release recovered there, and its findings had `wrong_seal: false`.

**Cause.** [Another release's check of the seals](engine-workers-certify-a-wrong-state.md) is dropped so as to be done again, and a recovery does not check seals.

**Fix.** A run that will not check them keeps the accusation. It still calls no seal true on that release's word.

**Test.** `TestARecoveryReportsAFalseSealThatAnEarlierReleaseFound`, seen failing.

**Cost.** Unless an audit has run first, a recovery also repeats an accusation that the workers of 0.11.0 made wrongly.
