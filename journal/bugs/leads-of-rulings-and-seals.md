# Five leads about rulings and seals

**Found by** models acting as testers of the fixes in 0.12.0, mostly by reading. The model that fixed them first showed each with its test.

| How it showed | Cause | Fix, and its cost | Test |
|---|---|---|---|
| `rule --stolen KEY@LATER` beside an accepted dispute left a disowned change standing. | The dispute left it to its own, earlier theft, which the flag replaced. | It is then voided by name. | `TestALaterDateForATheftLeavesNoDisownedChangeStanding` |
| `--irregular keep` covered a change at an index that had been shown of another branch. | The list of what was shown did not name its log. | It does. After a cut below that list's head, or an upgrade, `recover` asks once more. | `TestKeepCoversNoChangeAtAnIndexThatWasShownOfAnotherBranch`, which writes such a list and makes no cut |
| With a tile missing, an audit found no false seal before it. | The check gave up at any hole. | It goes as far as the first. | `TestAMissingTileHidesNoFalseSealBeforeIt` |
| A trustee's check passed a record whose void of a stripped copy also took the signed sale. | Only the drafter asked. | The check asks too, so it refuses such a draft of 0.11.0. Certificates verify as before. | `TestATrusteesCheckRefusesARulingThatVoidsOnlyAStrippedCopy` |
| `--irregular keep` in a new directory was refused only after the trustees had signed the fence. | Only a directory that knew of an irregular change audited first. | `keep` has it audit first. | `TestKeepInANewDirectoryIsRefusedBeforeAnyTrusteeSigns` |

**A failed fix.** At first `keep` audited first with the trustees' keys at hand too. A refusal that was not about the ruling then kept the fence from being sent, which `TestAnUnsignedDraftAdoptsNoListOnceTheTrueOneTurnsUp` caught.
