# A seller who signed the buyer's draft was not told that its route ends

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** The buyer drafted a purchase of one /24, and got the warning. The seller's `change sign` said nothing of routes, and the route of its whole /16 ended.

**Cause.** Only drafting and `change show` worked out the harms.

**Fix.** `change sign` and `submit` call [the same function](../losses.md). Offline, `sign` prints the drafter's note as unsigned. Since a drafter can strip that, it also says that any overlapping route ends. `submit` stops at a route that was written since the draft.

**Test.** `TestEverySignerOfASaleIsToldOfTheRouteThatItEnds`.

**Cost.** Drafts have the further note `harms`. With a trust file and no network, `change sign` waits up to 3 s for a replica.
