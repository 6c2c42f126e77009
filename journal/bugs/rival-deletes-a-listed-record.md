# A pruning sync deleted a listed record that the older of two late creations had saved

**Found by** a model acting as tester of the clients and connectors. It came with a fix, and is in no release.

**How it showed.** Two runs left the same creation unknown. The first was saved after a third run had read, and that run overwrote and deleted it.

**Cause.** One rival took the newest stamp, which outranks an older creation. The test that would have shown it had been loosened along with the first fix.

**Fix.** Each noted stamp gets a rival, in order, and none is sent once a late creation has made the record.

**Test.** `TestPruningDeletesNoListedRecordThatAnyOfSeveralRunsSaved`.
