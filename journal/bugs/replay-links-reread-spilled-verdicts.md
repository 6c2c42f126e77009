# Each small dependent change made the judge read 100 MB of spilled verdicts again

**Found by** a model acting as tester of the replay.

**How it showed.** With a 56 KB forgery beside each of 64 causes, every change that relied on them took over 20 ms.

**Cause.** A link's root causes lay in the same blocks as the changes, and a miss did not refill the cache.

**Fix.** The ledger keeps the causes in a list of their own while it is written, and caches what it finds there.

**Test.** `TestALinkDoesNotReadTheChangesBesideItsCause` in `internal/replay`.
