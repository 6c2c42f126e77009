# With syncs of 6 s at two mirrors, no round was saved

**Found by** a model acting as tester of the core.

**How it showed.** With 3 s for each sync, a round was saved every 18 to 30 s. With 6 s, none was saved in 200 s.

**Cause.** A leader makes a late call again every 5 s. A mirror synced its pack of documents, or its log, for each repeat, under a lock and with nothing new to flush. So repeats came faster than they were served.

**Fix.** The log and the document store skip a sync if this process has made that file durable and not written to it since. The first use of a pack still syncs, since an earlier process may have died before its own sync. Terms and a cosigner's history already skipped repeats.

**Test.** `TestRepeatedPutDoesNotWaitForTheDiskAgain` in `internal/archive/document`, and `TestRepeatedSyncDoesNotWaitForTheDiskAgain` in `internal/archive/logstore`.
