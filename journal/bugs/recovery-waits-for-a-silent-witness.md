# One silent witness held a signed recovery three times over

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** With one witness frozen, the run that had every signature waited out three timeouts, with writes fenced.

**Cause.** A fence makes `cosigners.Learn` wait for every cosigner, in case one has a later record. The recovery's own fence did that too.

**Fix.** A recovery that holds answers to its fence waits for a quorum and the usual grace. If that misses a rival record, it only repeats a fence that stands, and cosigners on the rival refuse its opening. Learning once in a run would still have cost one timeout of 20 s. `trustee check` still waits once.

**Test.** `TestARecoveryThatHoldsItsFencesAnswersDoesNotWaitOutASilentWitness`.
