# `custodian submit` called a saved claim unsent

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** The member had since changed its key. The same file then exited 1, since the holder "is not custodial".

**Cause.** The [check of the holder](pilot-claim-of-the-pool-makes-a-registrar.md) did not ask whether the file was sent before. No release had this bug.

**Fix.** A file that fails the check, and whose first change is logged, is sent with no more signatures. One in doubt exits 3.

**Test.** `TestAClaimThatWasSentIsSettledThoughItsHolderHasMovedOn`.

**Cost.** None.
