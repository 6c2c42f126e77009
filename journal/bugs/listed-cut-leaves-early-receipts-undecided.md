# After a cut, `verify --certificate` could not say that an early receipt stands

**Found by** a model acting as tester, as `listed-cut-leaves-early-receipts-undecided`.

**How it showed.** A recovery cut the log at 50. The receipt of entry 8 got status 3.

**Cause.** Any `abandoned` line was taken to mean that the receipt might be of another branch.

**Fix.** Checkpoints that a quorum of witnesses cosigned never conflict. So a receipt stands, with no node asked, if the certificate shows that the cut is at such a checkpoint, or at the last record's head. It stays undecided if the record also gives up a rival's head or what an upkeep dropped, or if only mirrors vouch for the cut: cuts come when mirrors have failed. The certificate of a later recovery does not show an earlier cut's checkpoint, so that is undecided too, and `history` tells.

**Test.** `TestAReceiptFromBeforeACutIsShownToStand`.
