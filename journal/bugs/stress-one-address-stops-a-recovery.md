# One address took each witness's only turn at its history, and a recovery was refused after its fence

**Found by** a model acting as tester of floods and limits.

**How it showed.** With 2,000 calls of `/retained` open at each witness, nine of ten calls of `/clock` got 429. Audits could not date a sale, and `recover` stopped after its fence.

**Cause.** Turns went by arrival, whoever asked. The audit took the first 429 for a failed witness.

**Fix.** `witness.Turns` serves addresses in rotation. It replaces every such queue of a witness and a mirror: searches, parsing, unpacking, entry bundles and the list of erasures. A search is tried up to eight times after a 429.

**Tests.** The seeded `TestFloodsFromOtherHostsCostARequestOneTurnEach`, which fails if all addresses count as one, and `TestBusyWitnessIsAskedForItsClockAgain`, in `internal/witness`.

**Cost.** None. Behind a proxy all callers are still one address, so the proxy must limit them.
