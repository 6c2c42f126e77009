# A holder kept a route past an order that deleted its holding's record

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** The holder added a route while the trustees signed. The order was saved, and the route stayed. An earlier order that was held back also undid the deletion.

**Cause.** [Removing fields by name](suspect-q05-delete-wipes-hidden-routes.md) was applied to orders too, which mean the whole record. No release had this bug.

**Fix.** With a trustee's key or `--whole`, the commands sign a true deletion or replacement. A draft with no key does not show who will sign it, so a trustee's key refuses one that removes by name, and names the flag.

**Test.** `TestAnOrderWipesWhatWasWrittenSinceItsDraft` and `TestTrusteesSignNoWipeThatAHolderCanOutrun`.

**Cost.** Such an order is drafted with `--whole`. The refusal goes by the unsigned note `replaces`.

**Not taken.** Taking every draft with no key for an order. Members with offline keys draft that way too, and would lose hidden routes again.
