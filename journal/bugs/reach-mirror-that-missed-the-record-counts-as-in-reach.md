# A dropped mirror that missed the new record was relied on for documents

**Found by** a model acting as tester of the change on [reach](../reach-of-new-nodes.md). 0.12.0 shows it too.

**How it showed.** The one mirror with a sale's evidence failed the request that brings the record. `recover` logged that, and exited 0 with nothing unread. No new node could get the evidence.

**Cause.** Such a mirror serves a trustee's key, but none of the new epoch.

**Fix.** A dropped mirror is in reach only if it has taken the record. Otherwise the seed gets its documents, or they count as unread.

**Test.** `TestTheSeedGetsTheDocumentsOfADroppedMirrorThatMissedTheRecord`, seen failing.

**Cost.** A slow answer from a dropped mirror has the documents read once more.
