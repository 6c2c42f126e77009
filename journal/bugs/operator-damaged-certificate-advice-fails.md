# Deleting a damaged certificate, as advised, made every run fail

**Found by** a model acting as tester of the operator's tools.

**How it showed.** `recover` reported a serving registry as fenced, and its witnesses as liars.

**Cause.** It asked for new cosignatures on the opening, which cosigners that have moved on never give.

**Fix.** The cosigned opening is taken from `seed` or `epoch-N/seed`, or after a refusal from the certificate that the nodes serve. If
all of those are lost too, the run is [refused as `epoch-open`](recover-calls-an-open-epoch-no-quorum.md).

**Test.** `TestALostCertificateIsMadeAgainWhileTheEpochServes`.
