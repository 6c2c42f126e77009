# A pruning sync could not cut both ends of a record around a part inside another

**Found by** a model acting as tester of the clients.

**How it showed.** The file listed a middle part of a record, and a record around that part. The dry run passed, and every real run exited 2.

**Cause.** Each end went in one deletion, and either alone left an extent that crossed the other record.

**Fix.** The record is first cut down to each record around a part that stays, the outermost first. That takes up to two more changes for each.
Of 1,200 random registries with a pruning file, 24 were refused before, and none is now.

**Test.** `TestBothEndsOfARecordArePrunedAroundAPartInsideAnother`.
