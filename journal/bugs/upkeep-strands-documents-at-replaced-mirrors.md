# An upkeep left documents behind at the mirrors that it replaced

**Found by** a model acting as tester of the operator's tools.

**How it showed.** An upkeep replaced the mirrors and the log key. A document that only the old mirrors held never reached a new node. Dropped witnesses went on showing the closed epoch.

**Cause.** Only a leader hands out an upkeep's record, and it calls only the new epoch's cosigners. So the old mirrors refused the new nodes' keys.
[A recovery had the same mistake](recovery-new-mirrors-never-get-documents.md), and its fix was in the recovery alone.

**Fix.** Both call `cosigners.Dismiss` once their epoch is open. An upkeep must not tell the mirrors sooner, as a recovery does: until the epoch is saved,
the leader fetches with the old log key. For that reason a first test, with empty new mirrors, got the document without the fix. It takes new mirrors that have the log already.
A dropped mirror that is down is named, and the same command tells it later. That also mends an upkeep of release 0.5.0.

**Test.** `TestAnUpkeepLeavesNoDocumentAtTheMirrorsThatItDrops` in `internal/e2e/upkeep`.
