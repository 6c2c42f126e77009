# A held-back order undid a later one for another holder

**Found by** the reference model's duel of shuffled orders. Versions 3 and 4 of the rules have it.

**How it showed.** An order on A's assignment was held back. A sold the numbers to B, a later order wrote the assignment for B, and A bought them back with it. The first order then overwrote the second.

**Cause.** A record's subjects named its holder, so the two orders were no rivals.

**Fix.** From version 5 all holders share the pool's subjects for a record. A check in admission would not have held against a stolen log key. Stamping *adoption* at the upkeep would have voided every order in
the trustees' hands, so each holder's old subjects remain rivals instead. A later order that was saved under version 4 could therefore [still be undone](held-back-order-undoes-one-of-version-4.md).

**Test.** `TestAHeldBackOrderUndoesNoLaterOneForTheHolderInBetween` and `TestAdoptingVersion5NeitherRepeatsAnOrderNorVoidsADraft`.
