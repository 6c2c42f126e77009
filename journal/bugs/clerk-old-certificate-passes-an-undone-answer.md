# `verify` passed a saved answer or history with an outdated certificate

**Found by** a model acting as tester of the fixes for 0.12.0.

**How it showed.** A second recovery voided a sale. An answer that showed the sale, with the first certificate and the newest trust file, gave status 0.

**Cause.** [An earlier fix](trader-old-certificate-passes-an-undone-receipt.md) covered only a change's receipt.

**Fix.** Every kind of proof asks `IsOutdatedFor`, and gives status 3.

**Test.** `TestAnOutdatedCertificateDecidesNoAnswerOrHistory`.

**Cost.** None.
