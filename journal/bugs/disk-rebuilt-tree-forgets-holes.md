# A rebuilt tree file had no holes, so the node stayed incomplete for good

**Found by** a model acting as tester of disks.

**How it showed.** After a recovery gave up entries, one flipped bit in `log/tree` left a replica asking for them for ever, and its history failed.

**Cause.** The tree file was the only source of a log's holes, and segments, from which it is rebuilt, have none.

**Fix.** The log is opened with the records' holes. Those of whole chunks or in a tail go into the rebuilt file at once, since without them the log opened empty or short. The rest are taken where entries are lacking.
See [the decision](../records-decide-holes.md).

**Test.** `TestARebuiltTreeFileKeepsTheHoles`, with five sizes and places of hole.
