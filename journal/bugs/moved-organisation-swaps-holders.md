# An organisation that moved to another id spoilt both ids

**Found by** the model that fixed `reconcile`, while it tried a tester's lead that such a key still leads to its first holder.

**How it showed.** A later dump had the same rows, and an organisation's objects now matched those of another id. `reconcile` transferred all numbers of both ids, and the export then had made-up ids for good. Only the stop at a large loss stood in the way.

**Cause.** Holders were matched first by identity, which comes from the organisation's key.

**Fix.** A holder that keeps its id and some of its numbers is matched first. One that has left the dump loses a key that another now has. Lookups, and wording 12, go on to the suggested holder if the imported one no longer has its key.

**Cost.** If ids are drawn afresh, and a buyer draws its seller's old one, the sale passes for a change of organisation. A hold, and lookups after a claim, [gave the former holder](group-moved-key-names-the-wrong-holder.md) at first.

**Test.** `TestAnOrganisationThatMovesToAnotherIDMovesNoNumbers`, seen failing, and `TestAKeyThatHasMovedLeadsToItsNewHolder`.
