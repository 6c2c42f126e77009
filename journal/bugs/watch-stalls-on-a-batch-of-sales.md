# `watch` takes quadratic time over sales that were drafted together

**Found by** a model acting as tester of the clients.

**Promise.** M29 (prints every change; an intruder cannot keep one from it). New with the commit "Have a watch count no key on a guess, and judge sales by the rules". Medium.

**How it showed.** `watch --once --from 0` prints nothing meanwhile. Plain use: 10,000 honest sales of disjoint blocks with one `Seen`: 40 s (0.6.0: 1.8 s).
`ORDER=1 N=3000`: 67 s (0.9 s). With `CONTROL=1` (fresh stamps for each 100) both take 3.8 s.

**Cause.** client/watch/sales.go `whyDead` copies every rival since the sale's stamp, which now include the holder's sales, and calls `dealOf` on each, before it filters.
`tryAfter` then builds a new state and applies all that bear on the sale (for an order, every earlier order), for each sale anew. Nothing bounds it or looks at ctx.
An intruder on the replicas needs no member's key: 3,000 unsigned gifts and 3,000 copies of an old sale delay the report of a theft by 76 s (0.6.0: 0.8 s; control: 7.8 s). One run.

**Fix.** One trial state is kept from sale to sale, so each deal is applied once. It is built again only if an earlier sale must be judged, or more of the past has been read.
The 10,000 sales now take 6.5 s (0.6.0, which does not check them: 2.7 s), and the 3,000 orders 2.8 s (1.4 s). One run each, on a busy machine.

**Test.** `TestSalesThatWereDraftedTogetherAreEachTriedOnce` counts the deals that are applied.
