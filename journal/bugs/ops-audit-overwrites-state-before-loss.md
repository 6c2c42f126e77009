# An audit after a loss saved over the state that tells whose numbers moved

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A saved sale was lost, and the team ran `audit` before `recover`, as the runbook says. Neither party's notice said that the block had moved back.

**Cause.** Only `recover` kept the earlier progress before it saved its own.

**Fix.** An audit keeps it too (`internal/audit/before_loss.go`). If all the entries turn up again, the kept progress is removed, so that a later loss keeps a later one.

**Test.** `TestNoticesTellOfATransferThatWasLostFromTheMiddleOfTheLog` in `internal/recovery`.
