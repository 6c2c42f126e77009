# A rerun revives a withdrawn sale

**Found by** a model tester, as `members3-rerun-revives-a-withdrawn-sale`.

**How it showed.** A `transfer` with the keys of both parties and the registrar exited 3, since its request was lost. The seller withdrew it, and then added a route to the block. The same `transfer` command, which the first message advises, drafted the sale afresh and exited 0, and the buyer held the block. So it went with either flag for assignments, and with neither. Without the route, or with 0.18.0, the block stays. A withdrawal is promised to be for good, and a rerun to make no second change.

**Cause.** `Client.MayRedraft` reads only the history of the numbers, and a withdrawal names a holder. Any write there by one of the signers then passes for what keeps the sale out.

**Caused by a fix?** Yes, by 7a3dfc0b.

**Fix.** No transfer is redrafted: `--afresh` is there for that.

**Test.** `TestNoRerunRevivesAWithdrawnSale`.
