# A page of `inside:` had no bound

**Found by** a model acting as tester of the rules.

**How it showed.** A member split its block into 2,400 holdings with 255 documents each. The page for `inside:10.0.0.0/8 limit=1` had 19.7 MiB,
so every client refused it, and the trustees could not draft the holder's closure. About 90,000 allocations with no records do the same.

**Cause.** The proof shows every holding that the walk passes, and only records counted towards a page.

**Fix.** A page whose proof would pass the 8 MiB that clients read is cut after 1 MiB of holdings, and its proof is marked. Any other page is proven as before,
so saved answers verify and releases 0.4.0 and this one read each other's pages. Counting holdings on every page would have broken
0.4.0's clients on pages that they can read, and an argument to ask for it would have left anyone free to ask for the unbounded form.

It costs a replica a walk of up to 8 MiB, thrown away, for each cut page. A client of 0.4.0 refuses a cut page. In a bulk lookup it could read a page of up to 16 MiB,
so between those two sizes it must be upgraded. A replica of 0.4.0 still sends the unbounded page.

**Test.** `TestHoldingsCannotMakeOneHugePage`, `TestAPageThatOlderClientsCanReadIsProvenAsTheyExpect`, `TestACutPageCannotPassForTheLast`.
