# A saved batch that was sent again timed out at every try

**Found by** a model acting as tester of the record of clients' requests.

**How it showed.** Once their chunk was sealed and the replicas had restarted, 2,000 saved changes got no receipts.

**Cause.** The search and the receipts each read and hashed a stretch of the log again for every change.

**Fix.** Searches share the IDs of the stretches that were read lately, in at most 4 MiB. A request reads each tile once for its receipts. That left no need for the client to halve a batch.

**Test.** `TestSearchesForABatchReadItsEntriesOnce`, `TestBatchThatIsSentAgainIsNotReadEntryByEntry`.
