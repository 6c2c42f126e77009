# A later receipt hides the cut at a backup's end (open)

**Found by** a model acting as tester of [the cut past a lost floor](floor-no-cut-past-a-lost-floor-with-few-mirrors.md).

**How it showed.** Every disk was lost at 703 entries. A backup had 351, and a member had a receipt for entry 521. Given both, `recover` offered one cut, at 523, and said that entries 523 to 702 might be lost.
At that cut it asked to give up entries 0 to 520 as "in no source". With that ruling it exited 0, and the registry was empty. Without the receipt it offered the cut at 351, and kept all of the backup.

**Cause.** Every cut must contain the newest note that the sources hold. `Evidence.base` counts a fully cosigned note as held once its root is proven, and a receipt does that by itself.
Its proof has one hash for the subtree in which the backup ends, so none of that subtree can be proven under it. The older the backup, the larger that tends to be.

**In 0.13.0** it shows too, unless the latest record's head ends in that subtree. The receipt's tree then had no proof of the floor, and was passed over. [Doing without that proof](depot-hole-at-an-upkeep-fences-for-good.md) has widened the bug to this case.

**The way out.** Sign no `give_up` for entries that a backup has. Run again without the later receipts, and compare what each cut loses. The refusal now says so if a source ends among those entries.

**No fix was tried.** It was found in the last minutes, and changes which cuts a trustee accepts. Offer and accept a cut at the newest note that the base cannot place, as well, and begin the risk there.
Simply to pass over such a base would be wrong: where one lost block hides an old note, that would force the cut back to it.

**Test.** `TestKnownIssueALaterReceiptHidesTheCutAtABackupsEnd` is expected to fail. `TestTheTrusteesAreToldOfABackupThatEndsAmongWhatTheyWouldGiveUp` was seen failing.
