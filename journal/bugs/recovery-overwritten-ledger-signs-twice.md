# A ledger whose end read as 0xff let a trustee sign a second record

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** The ledger's last line was overwritten, as erased flash reads. `trustee sign` signed another record for the epoch.

**Cause.** [The last fix](recovery-zeroed-ledger-signs-twice.md) named one byte that a remark cannot have.

**Fix.** A remark must be UTF-8 text with no control bytes.

**Test.** `TestNoOverwrittenEndOfALedgerLetsATrusteeSignASecondRecord`, seen failing.

**Cost.** A remark in another encoding is refused, by its line.
