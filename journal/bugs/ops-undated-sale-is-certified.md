# A recovery certified a lapsed sale that the witnesses had failed to date

**Found by** a model acting as tester of the operator's tools, by reading. A test then reproduced it.

**How it showed.** The witnesses answered the fence, and dropped the requests for their retained checkpoints. A sale that had long expired was certified with no decision.

**Cause.** An undated transfer gave only a warning.

**Fix.** If too few witnesses answered, the recovery is refused with `no-quorum`, unless the decision is `keep`. Listing the transfer as lapsed would have made the monitor raise an alarm for an outage. If they answered and hold nothing that old, as [witnesses that joined since](ruling-new-witnesses-make-honest-sales-lapsed.md) do, asking again cannot help, and it stays a warning. This fix was [incomplete](ops-liars-get-lapsed-sale-certified.md).

**Test.** `TestARecoveryDoesNotCertifyASaleThatWitnessesFailedToDate` in `internal/recovery`.
