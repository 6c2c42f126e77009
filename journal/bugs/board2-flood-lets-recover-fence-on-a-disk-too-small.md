# After a flood, `recover` fenced on a disk that was too small to finish

**Found by** a model acting as tester of the fixes to the fence and to trustees' checks (`board2-flood-lets-recover-fence-on-a-disk-too-small`).

**How it showed.** With 263,000 junk entries the trial asked for 10 MiB, and sent the fence. The finished directory takes 296 MiB. With 262,000 it asked for 536 MiB.

**Cause.** The trial charged for each verdict in the list, and there is no list once there are more than 262,144.

**Did a fix cause it?** No, but the fix of [ops2-recover-fences-on-a-disk-too-small](ops2-recover-fences-on-a-disk-too-small.md) missed it.

**Fix.** The trial counts the ledger. It charges 2 KiB for each verdict that will be listed, and 512 bytes for each other. No other decision reads the length of that list.

**Tests.** `TestAFloodTooLongToListIsChargedForItsRoomBeforeTheFence`, in `internal/e2e/incidents`.

**Cost.** A flood can make `recover` refuse until there is room. `--fence-anyway` still stops writes first.
