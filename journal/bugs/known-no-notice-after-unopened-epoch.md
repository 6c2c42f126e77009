# Victims of a recovery that was overtaken got no notice

**Found by** a model reproducing known issues.

**How it showed.** The first recovery had no certificate, and the second called its verdicts old.

**Cause.** Any earlier record's verdicts counted as told.

**Fix.** `notice.Untold` reads from the next record whether an epoch took effect: a quorum of mirrors answered from within it, or it was written to. Otherwise its verdicts and lost keys go into the next notices. In doubt a notice is repeated. The report's list of whom to write to [followed later](report-omits-victims-of-overtaken-recovery.md).

**Test.** `TestVictimsOfARecoveryThatWasOvertakenGetTheirNotices`.
