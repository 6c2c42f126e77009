# A victim that got a forged gift, and then sold its numbers, was not listed

**Found by** a model that read the code of 0.6.0, as a lead. A model acting as fixer reproduced it.

**How it showed.** A ruling voided a theft and the sale back. The victim's own later sale stood, and the findings named no victim.

**Cause.** A holder that has received a transfer which falls is taken for a thief passing numbers on, unless it holds them at the head.

**Fix.** If the numbers of such a voided sale have moved since, the log is read from that sale to their last move, for a sale by the same holder that stands. To list every such holder without reading would have named thieves as victims.

**Cost.** That reading is on one core. It is not made for what an earlier recovery set aside, so later audits may leave such a victim out of the earlier ones.

**Test.** `TestAVictimThatGotAForgedGiftAndThenSoldItsNumbersIsListed` in `internal/audit`.
