# A branch in a hole was offered as a cut

**Found by** a model that read [the fix for a later receipt](anew-receipt-hides-the-backups-cut.md). Another, acting as its tester, showed it on the real programs.

**How it shows.** The replicas and two mirrors of three have lost their disks. A backup of 17 entries is left, and a receipt whose note has 37. The third mirror answers with a round that follows the backup and was never saved, as a stolen log key and a lying mirror could arrange. The tester made it from copies of the other nodes' disks, which were then put back.

`recover` offers cuts at 17, 19 and 37, and says of the last that it "also loses earlier entries, which the cut at 19 keeps". So it points to the branch, and not to the backup. With that `--cut-at`, `trustee check` passes, and the branch's change, which its holder had signed, stands.
0.13.0 offers only 37, which loses the backup, and calls the branch a `bad-cut`. Without the receipt, both releases offer and accept the branch.

**What holds.** The cut is not marked. Each check says that entries from 17 on are at risk, and that a cosigned note is given up. A check without `--cut-at`, or with a true copy, exits 4. A branch that contradicts the backup, or a receipt of the next change, is a `bad-cut`. If the honest mirrors have their disks, no cut is offered.

**Cause.** `head.EndsInHole` can compare a tree with the newest note only up to the hole. Inside it, a branch and a true copy look alike.

**Fix, in 0.15.0.** A cut may end in a hole of the newest note only at the record's head, a cosigned or escrowed note, or a tree that the witnesses' retained checkpoints vouch for. An honest copy then loses only rounds that nothing vouches for. The list of cuts already asked the witnesses, and `--cut-at` and the trustees' check now do too, or they would refuse a listed backup whose note was stripped.

**Test.** `TestABranchInAHoleIsNoCut`, which was an expected failure. One assertion of `TestALaterReceiptDoesNotHideTheCutAtABackupsEnd` is reversed: a backup with no note and no witness is now refused.
