# A push to a mirror read documents past its caller's deadline

**Found by** a model, in a review of [every timeout](../timeouts.md).

**How it showed.** Only in the code: a leader that lacked a document waited for other copies after its round had ended.

**Cause.** `Round.Documents` took no context.

**Fix.** It takes that of the push.

**Test.** `TestPushEndsItsDocumentReadsWithItsCaller` in `internal/mirror`.
