# The ruling on offer can drop a saved round that is weakly shown

**Found by** a model, while [fixing the offer](offered-ruling-still-drops-a-saved-sale.md).

**How it showed.** The offer drops a saved round, and `trustee check` passes it, if a rival round looks as strong, or if only one mirror and at most 9 witnesses show the round.

**Cause.** The evidence is the same as if the rival had been saved, or the liars had made the round up. Only a receipt or more answers can tell.

**Still open.** The fix left to try: offer no `give_up` when there are several choices, so that the trustees must choose.

**Test.** `TestKnownIssueTheOfferedRulingCanDropAWeaklyShownRound` in `internal/audit/head`. It covers the offer, not the check.
