# The ruling on offer still dropped a saved sale

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** One mirror missed the round that saved a sale. Another, with the log key, got one more round witnessed, and hid the tile of the sale. `recover` offered to give up the saved round that the third mirror served, as "in doubt, with 0 witnesses". Three checks passed.

**Cause.** [The first fix](offered-ruling-drops-a-saved-sale.md) changed what counts as held, but not in the search among the witnesses' retained checkpoints, so their word for the saved round was never fetched. Beneath that, the offer kept a round only if it showed enough support, which an intruder can hide. And the offer, the second look at a draft and the check each had their own idea of what must be kept.

**Fix.** One rule: an entry that may have been saved, and that the sources prove, is given up only for a rival, or if the liars alone can account for it. The offer keeps every other round in doubt, and a head that stops short of the offer is no longer a choice. `forsaken` (`internal/audit/forsaken.go`) holds a record to the same survey, with the retained checkpoints, for `trustee check` and for each later run of `recover`. The search goes by `Evidence.Prove`.

**What no fix can do.** If the log key has flushed a saved round from the witnesses, and a lying mirror shows a rival, the evidence is the same as if the rival had been saved. Likewise, a round that one mirror and at most 9 witnesses show, while its other signers are silent, looks like one that the liars made up. The refusal lists each choice, and only a receipt or more answers can tell.

**A fix that failed.** The first version offered every round in doubt that had no rival. The simulation refused it (seeds 151 and 389): it kept rounds that only liars had seen.

**Cost.** Under a ruling, a round that was never saved can stay where it could be dropped before. It is named as in doubt, and its changes can be voided. A check of a record that gives up a branch asks the witnesses once more.

**Test.** `TestASavedRoundThatOnlyOneHonestMirrorHasIsKeptOnTheWitnessesWord` in `internal/recovery`.
