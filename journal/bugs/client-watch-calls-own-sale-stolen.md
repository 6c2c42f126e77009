# After one failed history, a watch carried the holder's own sale as stolen for good

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** Histories failed while a watch read a sale. Later runs, with no fault, flagged the buyer's changes.

**Cause.** Doubt went into the position as theft, and a transfer was judged again only if a recovery undid it.

**Fix.** The position stays before a transfer that is in doubt. A running watch judges it again when it learns that a recovery kept it, or at its next event if the history can then be read.

**Test.** `TestASaleThatCouldNotBeJudgedIsNotCarriedAsStolen`. The case of a sale that a recovery kept was checked with the tester's script only.
