# One flipped bit in a backup's tail forced a cut

**Found by** a model acting as tester, as a lead.

**How it showed.** With damage near entry 1,000 of 3,038 in the only copy, every cut on offer was before it.

**Cause.** A tail stores no hashes. Without one entry's hash no later root can be proven, so there could be no hole.

**Fix.** A backup has a second copy of its tail, which is read if the first is damaged. The frame's checksum could mend one bit, but not a lost sector. Tile hashes would be a new format, and would still lose a tile. The check still reports the damage, and a replica refuses that seed and names the spare.

**Test.** `TestABackupWithADamagedTailStillGivesAllThatItHolds`.

**Cost.** Up to 65,535 entries are stored twice. Backups that earlier releases made have no spare: make a new one.
