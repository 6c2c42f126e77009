# Large junk entries stopped an audit under a memory limit

**Found by** a model acting as tester of the listed issues, as `listed-big-junk-stops-a-limited-audit`.

**How it showed.** After 12,000 junk entries of 64 kB, an audit of a mirror's directory under `GOMEMLIMIT=512MiB` exited 1, with no verdict.

**Cause.** The guess was the read-ahead, and a heap profile showed otherwise. A read is cut short at 128 MiB, and each pool's cache kept those bytes for each source, though they are always read again patiently.
The replay and the search for unwitnessed changes also hashed the chunk at the same time, each with a block in hand.

**Fix.** Of a large read that was cut short, a pool keeps only the hashes. A reader that cuts a source short while it gathers the copies now goes on patiently, and does not piece the chunk from them.
Under 2 GiB, reads are cut sooner, down to 64 MiB. There is one patient read at a time for each GiB, up to the four of before.

| Highest live heap, in MiB, under a limit of 512 | |
|---|---|
| Before | 703 when it stopped |
| Only hashes are kept | 471 when it stopped |
| And the reads go by the limit | 307, 354, 380 |
| The same with 8,000 entries and three mirrors | 299, 430, 434 |
| And those in a full chunk | 426, 426, 429 |
| From three mirrors alone | 210, 260 |

**Test.** `TestReadsThatWereCutShortAreNotKept`, and `BenchmarkProveAChunkOfLargeJunk`, which keeps under 1 MiB in place of 56. Only the find's script covers the sizes that go by the limit.

**Cost.** Under 2 GiB a chunk of 64 to 128 MiB is read as a huge one, and so twice. No import has one. Under 4 GiB fewer huge chunks are read at once.

**Left.** The stop is at 464 MiB, so the margin is thin. A block of such entries takes 128 MiB as stored and as much decoded, and a read from a node has 16 tiles of up to 16 MiB on the way.
A less lucky run can still stop, and then says to raise the limit.
