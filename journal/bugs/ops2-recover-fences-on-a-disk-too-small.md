# `recover` fenced on a disk that could not take the seed

**Found by** a model acting as tester of the operator's tools (`ops2-recover-fences-on-a-disk-too-small`).

**How it showed.** Writes stopped and the trustees signed the record. Only then did writing the seed fail for want of room.

**Cause.** The trial asked for 1 MiB and the size of the saved progress. Only the seed's state was written ahead, and not the log's last chunk or the verdicts.

**Fix.** Before it sends the fence, `recover` writes the seed as it would be now. It then wants as much again free, for what can be written only after the fence, and 2 KiB for each listed verdict. On the find's log, disks of 5 to 24 MB are refused unfenced, and those of 26 MB or more finish.

**Test.** `TestARecoveryFencesOnlyOnceItsDiskHasRoomToFinish`, in `internal/e2e/incidents`.

**Cost.** One more write of the log's last chunk and the verdicts, while writes go on. The second half is an estimate, so a disk that would just have done may be refused. `--fence-anyway` still goes ahead.
