# A junk copy that ends in a damaged block turns that block's loss into the loss of the whole log after it

**Found by** a model acting as tester of the fixes to lost entries.

**How it shows.** The intruder leads, saves 66,001 entries with all witnesses, mirror0 and mirror1, and never gives the mirrors the full notes. mirror0 is rolled back, and mirror1's disk, a --source, has one bad block (2048 to 4095). A suspect backup of 3,010 junk entries is a --source too. `recover` says that the sources do not hold the history, and its only offer keeps 10 entries. Three checks pass. A control run (the backup has 1,010 entries) and release 0.6.0 give up only the block.
A variant needs no backup: mirror0 answers with the junk. The offer then drops the 66,001 saved entries and KEEPS the 3,000 unwitnessed ones (see one-mirror-forces-an-unwitnessed-sale).

**Cause.** `Evidence.Unlinked` (internal/audit/head/unlinked.go): any source's size in a hole makes every longer history count as unheld, unless a full note or two mirrors' answers go past it. The intruder can withhold both. "Give up no entry that may have been saved and that a source proves" added the sources' sizes, with no proof or signature. Nothing weighs what is dropped (a history with a quorum's note, many rounds on) against what is gained (nothing here).

**How bad.** The loss has no bound, and the refusal does not name the source that causes it. It takes the log key, one lying mirror and one damaged block at the other holder.

**Fix.** A copy, or a mirror's answer, that is on another branch before the hole is placed: outside. It no longer counts. A copy that agrees up to the hole, such as an old backup, cannot be placed. If a `--source` has the longer history too, the refusal and the check [leave the choice to the trustees](../giving-up-in-doubt.md): the hole, or all that follows it.

**A wrong guess.** To count only signed sizes. The variant's junk is signed by a mirror, and the disk of [an earlier bug](mirror-disk-holds-the-sale-given-up.md) is signed by nobody.

**What stays.** If only a live mirror has the longer history and cannot serve it, and every mirror has answered, the offer is still the shorter one. The longer can then have been saved only with two faulty mirrors. While a mirror has not answered, the trustees choose. The first fix missed that case. So a liar's round beside a silent mirror, which looks the same, now takes a choice too.

**Tests.** `TestACopyOfAnotherBranchDoesNotTurnAHoleIntoALostBranch` in `internal/audit/head`, and `TestACopyThatEndsInAnothersHoleLeavesTheChoiceToTheTrustees` and `TestALiveMirrorsHoleCostsNoLongHistoryUnaskedWhileAnotherMirrorIsSilent` in `internal/recovery`.
