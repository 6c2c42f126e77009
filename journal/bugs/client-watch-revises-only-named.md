# A resumed watch revised only the changes that name the holder

**Found by** a model acting as tester of the client.

**How it showed.** The thief's records and resales were never taken back.

**Cause.** Only the holder's history was read.

**Fix.** The history of each number is read too, from when it first became the holder's. That costs at least a request for each range, once for each recovery, and goes on where it stopped after a failure. A resumed watch cannot tell an earlier recovery's verdicts from new ones, and repeats them.

**Test.** `TestAResumedWatchRevisesChangesThatDoNotNameTheHolder`.
