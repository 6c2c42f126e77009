# One lost submission let trustees make an order of a deletion by name

**Found by** a model acting as tester of the last fixes of 0.12.0.

**How it showed.** The order was saved, and a route that the holder had added meanwhile stayed.

**Cause.** `FitsAnOrder` passed whatever was in doubt, so that it could be settled. It also rested on an unsigned note, which 0.11.0 does not check.

**Fix.** The exception is gone, since `UnlessDecided` already settles what is in the log. A wipe by name that goes into a file also empties the field `not-an-order`, and the leader refuses that as an order, whichever program sends it.

**Test.** `TestTrusteesSignNoSuchWipeThatIsInDoubt` and `TestTheLeaderTakesNoSuchWipeAsAnOrder`.

**Cost.** Such a draft shows one more emptied field. One of 0.12.0 has only the note, so 0.11.0 can still make an order of it: its signed bytes are those of an honest `route remove`.
