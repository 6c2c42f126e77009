# A ledger whose end was zeroed let a trustee sign a second record

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** The last line of a ledger was overwritten with zeros. `trustee sign` then signed another record for the same epoch.

**Cause.** [The check of each line](incident-one-bit-moves-a-ruling.md) took any without a digest for a remark.

**Fix.** A line with a zero byte is damaged. A ledger that is cut off between lines still passes, since a trustee may delete one, and so does a flipped digit in a line that an earlier release wrote.

**Test.** `TestNoZeroedEndOfALedgerLetsATrusteeSignASecondRecord`, seen failing.

**Cost.** None.
