# After entries were given up, `--irregular void` took honest changes

**Found by** a model acting as tester of recovery.

**How it showed.** The entry that added a registrar's key was destroyed in every copy. Each sale that the key approved was then `unapproved`
and not doubtful, so the flag voided it. `explain` also said of an entry in the hole that nothing in it was skipped.

**Cause.** Doubts came only from skipped changes, and a lost entry has no verdict.

**Fix.** After the first entry that the replay went without, every irregular change but a `bad-handle` is doubtful. Holes of earlier recoveries do not
count, since the replicas went without those too. `explain` says that a lost entry is in no source. The cost: after a new hole, the trustees
must name irregular changes, or give a `void_irregular` stretch themselves.

**Test.** `TestVoidLeavesASaleWhoseApprovalALostEntryMayHaveAllowed` in `internal/e2e/irregular`.
