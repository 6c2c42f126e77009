# Voiding a stripped copy also voided the saved sale

**Found by** a model acting as tester of the replay and the rules.

**How it showed.** With the log key alone, an intruder logged a sale without the registrar's signature, and hid it from the replicas. They then saved the whole sale. `recover --irregular void` undid both, and exited 0.

**Cause.** A `void` line takes every later entry with the same ID, and the ID does not cover the signatures. The later copy is `superseded` in the first replay, so nothing listed it.

**Fix.** An irregular change that has a later copy is doubtful (`later-copy`), whatever the signatures, since the same bytes can be regular later. The refusal and `explain` say that a void takes both. Trustees who name it all the same still void both: that is the meaning of the line in every version of the rules.

**Test.** `TestVoidLeavesToTheTrusteesWhatAMemberMayHaveSaved`, and the random `TestVoidTakesNothingThatAnHonestLeaderAdmittedOnAnyState`.

**Cost.** One more pass over the verdicts, if any change is irregular. An intruder can make a change doubtful by logging it twice.
