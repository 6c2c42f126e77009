# The ruling on offer can drop a saved round that is weakly shown

**Found by** a model, while [fixing the offer](offered-ruling-still-drops-a-saved-sale.md).

**How it showed.** The offer drops a saved round, and `trustee check` passes it, if a rival round looks as strong, or if only one mirror and at most 9 witnesses show the round.

**Cause.** The evidence is the same as if the rival had been saved, or the liars had made the round up. Only a receipt or more answers can tell.

**Fix.** Unless a quorum of witnesses shows that it never signed the round, the refusal and the check [leave the choice to the trustees](../giving-up-in-doubt.md).

**Test.** `TestARoundThatMayHaveBeenSavedIsNeitherDroppedNorForcedUnasked` in `internal/recovery`. The earlier test wanted the saved round first among the choices, which no rule can do: the same evidence fits its rival.
