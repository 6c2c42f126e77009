# A lying replica got 10 s of a read

**Found by** a model acting as tester of the client.

**How it showed.** A liar answered each of five steps just in time. Two of them failed a call before any honest replica was asked.

**Cause.** Each request had a limit, and the attempt had none.

**Fix.** The next replica is asked 2 s after an attempt began, and the attempt stays open (`client/read.go`). Limiting the attempt instead
would have shut out slow links. A short lookup still runs in its caller's goroutine while there is a replica to move to.
It costs time when every replica is frozen: a read then fails at `Timeout`, and not after 2 s for each.

**Test.** `TestReplicaThatIsSlowAtEachStepGetsOneTurn`.
