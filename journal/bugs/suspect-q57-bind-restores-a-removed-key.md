# One hostile replica could have `holder bind` restore a removed key

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** A replica left the key's entries out of the holder's history. The list was bound again, and the removed key sold the block.

**Cause.** The check took a key's absence from a history, and no proof covers that.

**Fix.** The state has a tombstone for each removed contact. The query `removed:HOLDER` proves them, and the check goes by that.

**Test.** `TestNoHistoryHidesARemovedKeyFromABinding`.

**Cost.** A new kind of query, which a replica of 0.11.0 refuses. So `holder bind` needs one upgraded replica. It no longer reads histories.

**Not taken.** Admission could refuse a binding over a tombstone. But a holder's key can leave a tombstone for any key, and so could stop an order.
