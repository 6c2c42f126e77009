# A resume or release was confirmed in an epoch whose successor had opened

**Found by** a model acting as tester of the cluster's fixes, by reading. The model that fixed it reproduced it in a test.

**How it showed.** A replica was restored to before an upkeep that had replaced the witnesses, and the mirror was down. The old witnesses confirmed a resume, which the later epoch's list would replace.

**Cause.** Only a pause and a hold waited until the leader knew that it lacked no round.

**Fix.** All four edits wait.

**Test.** `TestResumeIsNotConfirmedInAnEpochWhoseSuccessorHasOpened`.

**Cost.** Where a pause is in force but unconfirmed, as at a new leader of a fenced epoch with no mirrors, so is a resume. No write is saved then in any case.
