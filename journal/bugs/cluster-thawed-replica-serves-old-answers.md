# A thawed replica answered from before its freeze

**Found by** a model acting as tester of the cluster's fixes, by reading. The model that fixed it reproduced it on the real programs.

**How it showed.** A replica was stopped by a signal while a change was saved. Thawed 8 s later, it gave a waiting reader its old checkpoint.

**Cause.** A replica may lag for 5 s from when a peer shows it a checkpoint, and a frozen one is shown nothing.

**Fix.** Each read checks that the process has not just stood still for over 5 s. If it has, reads and documents are refused until the replica has asked its peers, and has what they show. With no current peer in reach it serves, as before.

**Test.** `TestAThawedReplicaAnswersNothingFromBeforeItsFreeze`.

**Cost.** A reading of the clock for each read, and 503 for up to 2 s after a thaw or a forward step of the clock.
