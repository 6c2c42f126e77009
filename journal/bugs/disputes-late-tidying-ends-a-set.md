# An order's late removal of a page ended a saved AS set

**Found by** a model acting as tester of the fixes to the `as-set` commands.

**How it showed.** Trustees replaced a set, and their removal of an abandoned page was slow. Meanwhile the holder saved a list with that same page. Both commands exited 0, and the set had ended.

**Cause.** The removals were signed as orders, which outrank later writes. Commit eab466ff made every replacement remove abandoned pages. By reading, 0.11.0 has the same race for listed pages.

**Fix.** A replacement that a trustee signs removes no page, as one that is drafted with `--out` never did.

**Test.** `TestAnOrderRemovesNoPage`, seen failing.

**Cost.** The old pages stay after an order. A contact's later replacement frees them, unless an order wrote them or they lie in a /64.
