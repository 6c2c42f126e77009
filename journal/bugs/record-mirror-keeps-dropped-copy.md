# Mirrors kept a dropped round's copy of an erased document

**Found by** a model acting as tester, which checked a record of requests.

**How it showed.** A change was in a round that an upkeep dropped, and was saved again at another index. After an order, every mirror still served the document under the first index.

**Cause.** A document is named by index and hash, and no entry names the first copy.

**Fix.** When a document is erased, frames with its hash go too, if the saved entry at their index does not name them. Erasing by hash
alone would delete another entry's evidence. Removing every unnamed frame would delete the evidence of a branch that was set aside.
The neighbouring packs and the newest are searched at once, and the others at the next check.

**Test.** `TestOrderRemovesADroppedRoundsCopyAndNoOtherEntrysEvidence`.
