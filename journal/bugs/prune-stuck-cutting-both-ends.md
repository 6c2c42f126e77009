# A pruning sync could not cut both ends of a record around a part inside another

**Found by** a model acting as tester of the clients.

**How it showed.** The file listed a middle part of a record, and a record around that part. The dry run passed, and every real run exited 2.

**Cause.** Each end went in one deletion, and either alone left an extent that crossed the other record.

**Fix.** The record is first cut down to each record around a part that stays, the outermost first. That takes up to two more changes for each.
Of 1,200 random registries with a pruning file, 24 were refused before, and none is now.

**What was left.** An order or the import can leave records that cross already, and the leader then refuses some cuts, with status 2 after a dry run that passed. Of 1,500 random registries with orders, 47 first runs were refused, where 71 were before,
and 6 third runs, where 22 were. In 11 the extra cuts made a first run fail that had passed, and the second run succeeded. Sparing the cuts for records that are cut later saved one of those, and was dropped.

**A second fix.** No order of deletions helps where each cut that would part two records falls in a piece that stays. So the leader now admits an extent that crosses a record, if the extent that it is cut from crossed it too.
That adds no crossing pair, and is a matter of admission alone: no audit checks nesting. Of 600 random registries made by orders, 141 pruning files were refused before, and none is now.

**Test.** `TestBothEndsOfARecordArePrunedAroundAPartInsideAnother`, `TestRecordsThatCrossAlreadyArePruned`, `TestAPruningFileThatPassesItsDryRunIsSavedAmongRecordsThatCross`.
