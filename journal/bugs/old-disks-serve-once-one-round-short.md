# A replica on an old disk served once it was only one round short

**Found by** a model acting as tester of the fixes to consensus.

**How it showed.** RDAP went back in time, on replicas that had refused reads until they got all but the last saved round.

**Cause.** `serveOnceCurrent` waited for the witnesses' second-last round, and never asked again whether the last was saved too.

**Fix.** One loop, `awaitWitnessed`, judges all the evidence afresh every 5 s, until the replica has what the witnesses saw or nothing shows that the
rest was saved. Two leads that came from reading were mended with it:

- A later fence did not end the wait, so an intruder who had led the witnesses two rounds on kept restarted replicas from answering. Now the
  witnesses' proof lapses if the epoch is fenced and a quorum of mirrors has not signed that round. A fence alone is not enough, since an upkeep
  fences too, and old disks would then serve.
- The questions to the mirrors came after the 5 s wait, so frozen mirrors made it 8.8 s. They now run during it. This has no test, which would assert a time.

**Test.** `TestOldDiskThatGetsOneRoundShortStillAnswersNoRead` and `TestFenceEndsTheWaitForRoundsThatNoMirrorSigned` in `internal/replica`.
