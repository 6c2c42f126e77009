# SIGHUP replaced a good certificate with one that clients refuse

**Found** by a model acting as attacker. 0.17.0 has it.

**How it showed.** The file ended in the middle of the issuer's certificate, or its own had expired. The server logged success, and every handshake failed.

**Cause.** `crypto/tls` skips a block that is cut short, and a server reads no date.

**Fix.** Neither replaces a certificate in use. A start still takes them, having no other.

**Test.** `TestAHangupBringsInARenewedCertificateAndNeverABrokenOne`.

**Not covered.** A file that ends exactly between two certificates looks whole.
