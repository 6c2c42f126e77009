# A later receipt hides the cut at a backup's end

**Found by** a model acting as tester of [the cut past a lost floor](floor-no-cut-past-a-lost-floor-with-few-mirrors.md).

**How it showed.** Every disk was lost at 703 entries. A backup had 351, and a member had a receipt for entry 521. Given both, `recover` offered one cut, at 523, and said that entries 523 to 702 might be lost.
At that cut it asked to give up entries 0 to 520 as "in no source". With that ruling it exited 0, and the registry was empty. Without the receipt it offered the cut at 351, and kept all of the backup.

**Cause.** Every cut must contain the newest note that the sources hold. `Evidence.base` counts a fully cosigned note as held once its root is proven, and a receipt does that by itself.
Its proof has one hash for the subtree in which the backup ends, so none of that subtree can be proven under it. The older the backup, the larger that tends to be.

**In 0.13.0** it shows too, unless the latest record's head ends in that subtree. The receipt's tree then had no proof of the floor, and was passed over. [Doing without that proof](depot-hole-at-an-upkeep-fences-for-good.md) has widened the bug to this case.

**Fix.** The note that a cut must keep now depends on the cut: `Evidence.mustKeep` passes over each note in whose hole the cut ends, if the two agree up to that hole. `recover` and a trustee's check share that judgement.
Both cuts are listed, the risk begins at the backup's end, and the later cut is said to lose entries that the earlier keeps. Its `give_up` names the other cut too. A backup whose note was stripped gets its cut from the witnesses' checkpoints.

**Not done.** Simply to pass over such a base would be wrong: where one lost block hides an old note, that would force the cut back to it.

**Cost.** In that case the old note is offered too, and the trustees must choose. A trustee's program of 0.13.0 refuses the earlier cut if one of its sources shows the later note.
A cut is listed before the newest note only if the sources hold its last tile, or each of many receipts would be one. Any other can still be named.

**Tests.** `TestALaterReceiptDoesNotHideTheCutAtABackupsEnd`, which was the known issue's, and `TestAHoleExcusesNoCutOnAnotherBranch`. `TestABackupThatEndsInALaterReceiptsHoleCanBeKept` runs the real programs.
