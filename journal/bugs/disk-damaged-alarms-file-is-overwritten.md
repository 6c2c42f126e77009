# A damaged `alarms.json` was overwritten by the next alarm

**Found by** a model acting as tester of disk faults.

**How it showed.** A `withheld` alarm, which no later audit can find again, was gone.

**Cause.** Any error in reading the file began it again.

**Fix.** A file that does not parse is renamed to end in `.damaged`, and an error of the disk is returned.

**Test.** `TestDamagedAlarmsAreKeptBesideTheNext`.
