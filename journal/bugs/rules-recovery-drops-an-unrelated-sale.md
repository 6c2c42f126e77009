# A recovery dropped an honest sale of a block that no thief had touched

**Found by** a model acting as tester of the rules.

**How it showed.** An order arrived after a later one on the same holder, so it kept its own low stamp, and a sale that was drafted early passed it.
A recovery skipped the later order. The first then prevailed, and the saved sale was `superseded`.

**Cause.** The stamp that an order wrote depended on other orders having had an effect.

**Fix.** In [version 4](../rules-4.md) an order writes the highest stamp or nothing, so the early draft is refused at the time. Under version 3 the leader refuses
an order that another keeps from prevailing. Entries that release 0.4.0 logged keep their rules, so such a sale that is in a log already can still fall.

**Test.** `TestNothingIsSavedThatARecoveryWouldLetAnOrderSupersede` in `rules`, and `out-of-turn.txt` in `internal/replay/testdata`.
