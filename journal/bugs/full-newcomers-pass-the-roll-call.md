# An upkeep's roll call counted new cosigners whose disks took no write

**Found by** a model acting as tester of the fixes to the nodes.

**How it showed.** With two new mirrors on full file systems, an upkeep fenced a working registry, and the next epoch could not open until they had room.

**Cause.** The roll call asked for a plain status, and ignored what it said of the disk.

**Fix.** It uses `StatusBeforeFence`, as the check of the present cosigners does.

**Test.** `TestCosignersWhoseDisksTakeNoWriteDoNotPassTheRollCall` in `internal/replica/upkeep`.
