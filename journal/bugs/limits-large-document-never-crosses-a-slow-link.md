# On a slow link, a large document is neither saved nor fetched, however often one tries

**Found by** a model tester of release 0.17.0, as `limits-large-document-never-crosses-a-slow-link`.

**How it showed.** `document add` of 4 MiB over 5 Mbit/s exits 3 each time, and `document get` over 4 Mbit/s exits 1. Each transfer needs 9 of its 15 s. [An earlier fix](client-slow-link-never-finishes.md) helps only with a much longer `--timeout`.

**Cause.** The first upload is ended after 3 s and 1 s a megabyte, even while it moves, and the second starts from nothing. A read asks another replica every 2 s, so five downloads share the link.

**Fix.** A request of any size stays open after its turn, and one with documents has half of the call before the next replica is sent it. A read asks no other replica while a long reply comes steadily, for the first half of the call.
That rule replaces the one that scans had, and covers pages of lookups and histories too. Between nodes, one peer sends a document at a time. See [One way](../one-way.md).

**What is left.** `--timeout` still bounds the call. A download may need about 60% of it, or a third beside a replica that trickles, and [less beside one that limps](nodes-limping-replica-fails-a-download.md). A server gives one request or reply 30 s, unless `--limit` says otherwise, so 4 MiB need 1.5 Mbit/s.

**Test.** `TestALargeDocumentCrossesASlowLink`, `TestADocumentCrossesAnyLinkThatHasTheTime`, `TestADocumentCrossesANarrowLinkAboutOnce`.
