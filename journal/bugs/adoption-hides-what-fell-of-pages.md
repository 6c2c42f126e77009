# After an adoption of version 7, a recovery did not know which set had which page

**Found by** the models that fixed and tested the sets of 0.12.0, which left it as two known issues.

**How it showed.** A change fell from before an upkeep to version 7. A set whose page fell with it got no draft to complete it. One whose page came back was in no list.

**Cause.** The audit read only the recovered state, and the conversion keeps no page's address or hash.

**Fix.** If a transfer or a holding's record falls from before the adoption, and a converted set is left, the audit replays up to the adoption and compares the pages there, as for a state of version 6.
The draft leaves out members that were added or removed since. The set stays incomplete until its holder signs that draft: the page's verdict is fixed by version 6.

**Cost.** That replay, without workers, from the last waypoint and with no signature checks. `adopted-pages.json` keeps its outcome, so a recovery repeats it only if no audit in its directory had the same verdicts before the adoption. It does so before its fence, unless the ruling comes later or `--fence-anyway` is given. It was not timed at full size.

**Test.** `TestANoticeCompletesASetWhoseOldPageFellAfterAnAdoption`, `TestASetWhosePageComesBackAfterAnAdoptionIsListed`, and for the converse `TestNoSetIsListedThatAFallenChangeHadLeftAlone`.

**Wrong guess.** The state just before the conversion has the new epoch's version already, so its version does not say where its sets lie.
