# With a hole and `"irregular": "void"`, `attend` retried for ever

**Found by** a model acting as tester, as `board-attend-loops-over-a-hole-and-a-void`.

**How it showed.** The trustee stayed `checking`, and was never asked about the fence.

**Cause.** The examination needed both to give up its saved progress and to go back before its base. It retried for the second only before it had done the first, and forgot both between turns.

**Fix.** One loop tightens the bounds for either reason, in any order. See [Where an examination starts](../examination-bounds.md).

**Test.** `TestATrusteeIsToldTheSameFromEveryStart` and `TestACheckAfterALoss` in `internal/e2e/sources`.
