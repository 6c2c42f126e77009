# `backup` exited 0 for a copy from before the latest recovery

**Found by** a model acting as tester, as `ops-backup-of-a-closed-epoch-exits-0`.

**How it showed.** After a recovery, the nightly job kept its `--from` and its trust file. It reported success for copies that start no replica, and their check exited 4.

**Cause.** Only the check asked the registry. `backup` looked in the trust file and the source, which were both old.

**Fix.** Both commands fill in one summary by the same methods, and ask the registry. If no replica answers, they ask the witnesses, since a recovery may have moved the replicas. Both print when the checkpoint was cosigned.

**Test.** `TestBothCommandsKnowABackupOfAClosedEpochAndOneByARetiredKey`. Each backup of the seeded test must also get one status and one summary from both.

**Cost.** With the replicas down, `backup` waits for its `--timeout` of 15 s, and up to as long again for silent witnesses. A source that has stopped within the present recovery's epochs still gives status 0, since its backup restores; only the printed time shows its age.
