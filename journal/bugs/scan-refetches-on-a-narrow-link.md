# On a narrow link, `audit --scan` dropped large chunks and fetched them again

**Found by** a model acting as an outside tester of 0.9.0.

**How it showed.** At 8 Mbit/s, reads of two chunks of 32 MB stopped part way. The scan then read their entries as tiles, again and again, and after 500 s and 493 MB it had not ended. For minutes it printed only "0 of 369758 entries".

**Cause.** Our first guess was the reader's own limits on time. But it is the mirror that ends any reply after 70 s, and the reader took that for a failure: it dropped the bytes that it had, and passed the mirror over.
Without `--scan` another mirror finishes the chunk, which hid the fault unless there was only one. The forecast counted one copy, where a scan reads each.

**Fix.** `fetch.Resuming` asks the same node for the rest of any range of a segment that breaks off after 256 KiB. The reader's limits still span the whole read, so a node that trickles gains no time. The forecast counts every copy.
A longer limit on the mirror lost: it would not help with released mirrors or proxies, and it guards against floods.

| Three mirrors, 200,000 changes, 600,000 records, 8 Mbit/s and 300 ms, once each | Seconds | MB | Requests for tiles |
|---|---|---|---|
| 0.9.0, run beside the fix | 391 | 380 | 669 |
| The fix | 303 | 288 | 669 |
| For comparison, the tester's run on a fast link | 5 | 286 | 669 |

Our run of 0.9.0 fetched chunks again, but did not fall back to tiles as the tester's had.

At 4 Mbit/s that fix alone took 652 s and 321 MB, since one chunk still came twice. A second mirror had been raced for it, and the losing read went on while the scan compared the copies. It now ends once the chunk is proven.

**Test.** `TestAReplyThatBreaksOffGoesOnFromTheSameByte` and `TestAReadThatLostItsRaceEndsBeforeTheChunkIsUsed` in `internal/archive/stored`, and `TestAScanSaysThatItDownloadsEveryCopy` in `internal/provenlog`.
