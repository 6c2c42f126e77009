# A running node did not mend its epoch records or certificates

**Found by** two models acting as testers, of storage and of the promises, by reading. Unit tests then showed it.

**How it showed.** A day after one of those files was damaged, the node still served it.

**Cause.** Both were checked only at a start.

**Fix.** The daily check stores the records again from memory. The keeper of certificates starts afresh each day, which also checks their verdicts.

**Tests.** `TestRecordThatRotsOnARunningNodeIsMendedWithinADay` and `TestCertificateThatRotsOnARunningNodeIsMendedWithinADay`, both seen failing.

**Cost.** For each recovery, a daily request to each peer and a reading of the verdicts.
