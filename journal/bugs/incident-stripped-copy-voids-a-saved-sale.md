# A stripped copy in the same round marked a saved sale for loss

**Found by** a model acting as tester of the handling of an incident.

**How it showed.** An intruder logged a sale twice in one round, first without the registrar's signature. The member got a true receipt for the second. `--irregular void` undid the sale, and the buyer's record with it. It is [the same bug](engine-void-takes-the-signed-copy.md), with no false seal.

**Cause.** A `void` line takes every later entry with the same ID, and the ID does not cover the signatures. The later copy is `superseded` in the first replay, so nothing listed it.

**Fix.** An irregular change that has a later copy is doubtful (`later-copy`), whatever the signatures, since the same bytes can be regular later. The refusal and `explain` say that a void takes both. Trustees who name it all the same still void both: that is the meaning of the line in every version of the rules.

**Test.** `TestVoidLeavesToTheTrusteesWhatAMemberMayHaveSaved`, and the random `TestVoidTakesNothingThatAnHonestLeaderAdmittedOnAnyState`.

**Cost.** One more pass over the verdicts, if any change is irregular. An intruder can make a change doubtful by logging it twice.
