# A junk file in the seed cut replicas back to it, and then hid a real recovery's seed

**Found by** a model acting as tester of disks.

**How it showed.** With the word "junk" in the seed's `epochs/000002.record`, restarted replicas dropped their log and documents. They kept the junk, and later ignored the seed of the real epoch 2.
A node that lost only its own first record was cut back to its seed too.

**Cause.** `Archive.seed` compared a file's name with a count of files. Records were verified only after the log had been replaced.

**Fix.** Both sides count only records and checkpoints that verify under the trust file, and the trust file and the seed stand in for lost records. A true record is not enough either, since records are public:
the seed's log must match a cosigned checkpoint of that epoch, or end in its opening. A log that goes on from the seed's is never replaced. Junk stays on disk and counts for nothing, since it may be a real record with one flipped bit.

**Test.** `TestARecordInTheSeedDoesNotByItselfReplaceALog`, `TestAJunkRecordOfItsOwnDoesNotHideARecoverysSeed`, `TestANodeThatLosesARecordIsNotCutBackToItsSeed`,
`TestASeedsLogCountsPastItsCheckpointOnlyIfItContinuesIt`.
