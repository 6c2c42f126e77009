# A node's check did not read the dictionary from the disk

**Found by** a model acting as tester of disk faults.

**How it showed.** A bit flipped in the words of a running node's segment. Its check found nothing, and an audit of its directory
called the chunk damaged.

**Cause.** The check read through the log's own reader, which keeps 12 dictionaries in memory.

**Fix.** The check has a reader of its own. The log's cache is not dropped, since it may hold the only true words, and the rewrite
uses it. The check still reads through the kernel's page cache.

**Test.** `TestCheckMendsWhatItsOwnReadsWouldNotMeet`.
