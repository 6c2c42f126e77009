# The daily check missed rot behind the page cache

**Found** by reading, as half of suspicion Q15. It was reproduced on a loop device.

**How it showed.** Bytes were changed in the device's image. The file read as sound until its pages left the cache. A log that fits in memory was so never read from its disk again.

**Fix.** The daily check first drops the cached pages of the log and the documents. Reads of old entries are cold once a day.

**Test.** `TestTheDailyCheckReadsTheDiskAndNotItsCache`, which is skipped on a temporary directory in memory.
