# A replica's state file was a hard link to the seed's, so one flipped bit spoiled both

**Found by** a model acting as tester of disks.

**How it showed.** Three replicas and a recovery's seed shared one inode after `the archive is complete`. One flipped bit stopped them all.

**Cause.** The link saved a copy while writes were stopped, and nothing undid it.

**Fix.** The file is copied, and a link that 0.4.0 left is ended at the next start. It costs one copy of the state file before a seeded node serves, where the seed is on the same file system.
Ending the link in the background would race with the replica's own writes of that file.

**Test.** `TestANodeSharesItsStateFileWithNoSeed`.
