# `verify` exited 0 with a certificate that a later recovery had outdated

**Found by** a model acting as tester of transfers, orders and disputes.

**How it showed.** A second recovery voided a sale. Its receipt and the first certificate gave status 0.

**Cause.** The status ignored the later recoveries in the trust file. So it did for a change that the first certificate kept.

**Fix.** Both give status 3.

**Test.** `TestACertificateCannotTellWhatALaterRecoveryKept`.

**Cost.** None.
