# An audit takes more memory than its limit (open)

**Found by** a model acting as tester of the suspected bugs (row Q72).

**How it showed.** An audit of 500,000 imported records under `GOMEMLIMIT=300MiB` took 409 to 459 MiB.

**Cause.** One heap profile at the peak, of 475 MB:

| MB | What |
|---|---|
| 64 | Chunks of the import, as read |
| 80 | The same, sorted for the shards |
| About 150 | Their writes and hashes, for the check of seals |
| About 135 | The shards' records and indexes |

A chunk is the unit of proving and replaying, and the queue always admits the oldest, whatever it takes. An import's chunk is many times the usual size, so much of the peak is one chunk's work, which no limit shrinks.

**No fix was built.** The replay can take a chunk in pieces, but does so only from 128 MiB on, and not on the path that reads stored chunks. Both sizes would have to go by the allowed memory.

**Test.** `TestKnownIssueACostHasNoBound`.
