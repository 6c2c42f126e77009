# A liar's unreadable extension hides a saved round from the check and from HeldAgain

**Found by** a model acting as tester of the fixes to lost entries.

**How it shows.** A sale is acknowledged with 5 of 7 witnesses, one of which is later offline, and with mirror0 and mirror1. mirror1 is down, and mirror0 lies, so the draft gives it up. mirror1 returns with the sale before anybody signs. mirror0 now shows its own further round of 900 entries, but for one tile in the middle. Three `trustee check`s exit 0, `recover` with keys at hand signs the old draft with no warning, and epoch 2 proves that the seller holds the block. A control run (mirror0 goes on hiding its round): the checks say WRONG, and the new draft keeps the sale.

**Cause.** `StopsShort` (internal/audit/head/giveup.go) tests only the one history on offer, and returns nil if `canRead` fails anywhere in it. The saved, readable round within it was deleted from the options. `LeftOut` tries each reported prefix, and this does not. `mayHaveForgotten` lets one mirror put its round on offer.

**How bad.** An acknowledged change is lost while an honest mirror serves it to every checker.

**Fix.** Its script passed once `mayHaveForgotten` was [taken back](one-mirror-forces-an-unwitnessed-sale.md). But an extension that 10 witnesses had signed still did the same. `StopsShort` now tries each round within the offer, as `LeftOut` does.

**Test.** `TestAnExtensionThatCannotBeReadHidesNoSavedRound` in `internal/audit/head`.
