# An audit while the opening was refused left the finished recovery without its findings

**Found by** a model acting as tester of the operator's tools.

**How it showed.** `recover` was refused for two mirrors that were down. After an `audit` in the same directory it completed. Then `notices` failed, and `explain` said that nothing was undone.

**Cause.** The audit moved the findings to `epoch-N`, before there was a certificate to go with them. The resumed run does no audit. It neither put them back nor completed that folder.

**Fix.** The run that makes the findings final first takes them back from `epoch-N`, and afterwards gives that folder the final ones, the seed and the certificate.

**Test.** `TestAnAuditBeforeTheOpeningLeavesTheRecoveryItsFindings`.
