# A copy that lacked a needed signature got a clean receipt

**Found by** a model acting as tester of the readers and clients.

**How it showed.** A leader logged a route without its second key, a new name without the registrar, and a sale with one registrar of two. `change submit` exited 0 for each, and a recovery then voided them.

**Cause.** The client had its own copy of the rules on keys, which knew nothing of version 5.

**Fix.** The client asks `rules.Copy.MayLackKeys`, which stands beside the conditions and uses their counting. The client knows the contacts at that entry, but not the records or fields, so a dropped key is needless only if it would be so on every state. It goes by a `routing-threshold` that is [never too low](signing-sound-copy-is-called-undersigned.md).

**Test.** `TestNoCopyThatLacksANeededKeyGetsACleanReceipt` compares the client with `rules.Irregular` on random copies.

**Cost.** If two colleagues submit one change with different keys, the second may get status 4 although the first copy was enough. Saved scans for contacts are made again once.
