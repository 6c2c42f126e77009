# `export` went back behind its own last run

**Found by** a model tester of release 0.17.0, as `clients-export-goes-back-behind-its-last-run`.

**How it showed.** With only a stale mirror in reach, it wrote a withdrawn route over the new one, and exited 0.

**Cause.** It read the client's memory, and never wrote to it.

**Fix.** The head is remembered before anything is written, as a watch does. `route compare` and `reconcile` share that code. A memory that cannot be written gets a warning, so that a full disk stops no feed.

**Test.** `TestAnExportNeverGoesBehindAnEarlierOne`.
