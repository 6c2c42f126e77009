# Honest nodes served a certificate that did not verify

**Found by** a model acting as tester of the cosigners.

**How it showed.** A lying peer, or the log key, sent the true certificate with another count of verdicts. It was stored and
served for good.

**Cause.** Nobody signs the count, the cosigned head, or the proofs beyond a quorum. The first or last valid file won.

**Fix.** A node counts the verdicts itself, and serves no certificate until it has. It replaces one only by one that proves
more, and goes on asking until each peer has sent its own. A false count on disk is mended at the start. `certificate get`
waits up to 2 s more for a stronger one.

A peer's reply was also read up to 64 MiB and parsed into twenty times that. The chain bounds its size, and its JSON values
are counted first.

**Test.** `TestUploadCannotSpoilAStoredCertificate`, `TestCountIsNotServedUntilItIsChecked`, `TestFalseCountOnDiskIsMended`,
`TestQuickestPeerCannotWeakenTheCertificate`, `TestJunkCertificateIsRefusedUnparsed`.
