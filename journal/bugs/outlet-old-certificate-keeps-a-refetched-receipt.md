# An outdated certificate kept a receipt that was fetched later

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** After two recoveries, the first certificate and a fresh receipt passed a sale that the second had voided.

**Cause.** Only recoveries after the proof's epoch made a certificate outdated. A receipt, unlike an answer, shows nothing of those before it.

**Fix.** Any recovery after the certificate that judged the entry counts, also if only the receipt has its record.

**Test.** `TestAnOutdatedCertificateKeepsNoReceiptThatWasFetchedLater`.

**Cost.** None.
