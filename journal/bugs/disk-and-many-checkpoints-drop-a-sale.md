# A saved sale on a mirror's disk is still given up after 3,600 checkpoints

**Found by** a model acting as tester of the fixes to lost entries.

**How it shows.** As a-loss/many-checkpoints-push-out-a-saved-sale, but the honest holder is down at the fence and its disk is a --source. The only offer gives up the acknowledged sale, with no `choices` and no word of a doubt. Three `trustee check --source disk` pass. Epoch 2 proves that the seller holds the block. A control run (100 checkpoints) keeps it.

**Cause.** `Evidence.survey` (internal/audit/head/support.go) takes candidates only from answers, notes and retained checkpoints. The end of a source's log counts in `Unlinked` only, so the disk's round is never an option, and `claim` would need a mirror's answer too.

**How bad.** An acknowledged change is lost, and the trustees cannot even choose to keep it. It takes the log key, one mirror rolled back, one a round behind and one down.

**Fix.** As for [the same flood](many-checkpoints-push-out-a-saved-sale.md). The end of each copy that the operators bring is one more choice, unless a quorum of witnesses shows that it never signed it.

**Test.** `TestARoundThatOnlyADiskHasAndTheWitnessesMayHaveForgottenCanBeKept` in `internal/recovery`.
