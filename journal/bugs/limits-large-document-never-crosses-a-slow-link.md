# On a slow link, a large document is neither saved nor fetched, however often one tries

**Found by** a model tester of release 0.17.0, as `limits-large-document-never-crosses-a-slow-link`. It is **open**.

**How it shows.** `document add` of 4 MiB over 5 Mbit/s exits 3 each time, and `document get` over 4 Mbit/s exits 1. Each transfer needs 9 of its 15 s. [An earlier fix](client-slow-link-never-finishes.md) helps only with a much longer `--timeout`.

**Cause.** The first upload is ended after 3 s and 1 s a megabyte, even while it moves, and the second starts from nothing. A read asks another replica every 2 s, so five downloads share the link.

**Fix.** None yet. End an upload only when it stops moving, and start no second download while one fills the link.

**Test.** `TestKnownIssueALargeDocumentNeverCrossesASlowLink` shows both directions. It passes at 50 Mbit/s.
