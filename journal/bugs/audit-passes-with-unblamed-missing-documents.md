# An audit passed although it had found no copy of some documents

**Found by** a model that read the code, as a [lead](../leads-0.14.md).

**How it showed.** An audit whose only source was a recovery's seed listed documents as missing, and its status did not say so.

**Cause.** A missing document raised the status only by way of a source that should have had it, and seeds and followers need have none.

**Fix.** It exits 6, and asks for a source that keeps documents. It is not 4, since nothing shows that the document is lost. That of a quarantined change still counts for nothing: it may never have existed.

**Test.** `TestAnAuditThatReadNoKeeperOfDocumentsDoesNotPassForClean`, seen failing.
