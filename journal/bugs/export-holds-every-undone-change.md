# `export --since` held every undone change in memory

**Found by** a model reading the code, and reproduced in a Go test by a model following that lead.

**How it showed.** Each forged edit of 8,000 bytes, all to one record, kept 8,552.

**Cause.** The undone changes were collected whole, only to note what they touched.

**Fix.** They come from the ledger one at a time, and repeated ranges are joined as they come. The first try still kept both replays' results, and with them a chunk's buffers.
What is touched is still in memory: a name for each line that the export will have.

**Test.** `TestMoreUndoneChangesTakeNoMoreMemoryToExport`.
