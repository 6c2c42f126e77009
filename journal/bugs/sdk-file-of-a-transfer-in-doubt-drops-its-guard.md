# The file of a transfer in doubt dropped `AsSeen`

**Found by** a model acting as tester of the clients and connectors of 0.13.0, as a [lead](../leads-0.14.md).

**How it showed.** A Go program that saved `UnknownError.Change`, and sent it again after a restart, no longer asked the leader to spare assignments that had been written meanwhile. The commands were safe, since they choose again at each sending.

**Cause.** No file had the choice, since it is the submitter's and not the drafter's. But a change in doubt already has its submitter.

**Fix.** A file with `in_doubt` has `as_seen` too.

**Test.** `TestATransferInDoubtKeepsItsGuardInAFile`.

**Cost.** None. Earlier programs ignore the field.
