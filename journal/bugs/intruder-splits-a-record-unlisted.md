# The log key split a record without bound, and no audit listed it

**Found by** a model that reproduced known issues.

**How it showed.** 150 edits of single addresses, under a true seal, grew one record's parts. The audit exited 0. After `recover --irregular void`,
a neighbour's answer had 9.7 MB and its lookup failed.

**Cause.** Only admission checked the size of a whole record. The bulk replay applies a transfer's drops only where a change looks, so it did not know that size.

**Fix.** Version 4 has the irregular kind `too-many-parts`, which is admission's own function. Epochs of earlier versions are exempt, since honest leaders logged such changes.
Under version 4, a shard brings the whole record up to date before a change to a part of it. That reads every title under the name, and passes over
drops that the record has had, or each edit of a much-cut record would copy it once for each sale.

Reading the whole record only once its stored form is large would be wrong: sales that are not yet applied to it can make the true one larger.

An intruder's transfers split a record too. Without the registrar's key they are `unapproved`. With it they are regular, and a ruling on that key lists them for review.
That half has [a fix of its own](intruder-swells-a-path-unlisted.md).

**Test.** `TestARecoveryUndoesTheSplittingOfARecordThatHidANeighbour`, `TestASkippedTransferPutsTooManyPartsInDoubt` ([since replaced](../tests-gone-since-0.11.md)), `TestEveryReplayFindsChangesThatSplitARecordPastItsLimit` and `TestWhatAnEarlierReleaseAdmittedSplitsNoRecordTooFar` in `internal/replay`.
