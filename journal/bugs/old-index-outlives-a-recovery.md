# A replica that was seeded over its old disk believed that disk's index

**Found by** a model, reading the code. It is in 0.9.0.

**How it showed.** It was not seen in use. The manual has new replicas start on empty disks, but `--seed` also replaces the log of an older epoch's directory. An intruder who had
written filters with true chunk hashes and checksums there could then keep entries out of `history`.

**Cause.** Adopting a seed left `history/` alone.

**Fix.** It is removed, before the directory counts as seeded.

**Test.** `TestASeedLeavesNothingOfTheOldEpochsIndex`.
