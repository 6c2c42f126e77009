# Stranded witnesses gave a restarting cosigner a floor that nothing would extend

**Found by** a model that read the code behind [record-known-k11-witnesses-stranded](record-known-k11-witnesses-stranded.md).

**How it showed.** In a test, two of eight witnesses signed a round that was then lost. A third restarted, took that round as its floor, and refused
the quorum's checkpoints from then on.

**Cause.** The floor is the largest tree that more witnesses list than may lie, and it was set once for each start.

**Fix.** While a cosigner has a floor and refuses checkpoints, it surveys again. A tree at least as large that a whole quorum lists becomes the floor.
Taking any later survey's floor would be simpler, but would let the liars and one honest witness on a fork replace a saved checkpoint.

It does not help if the rest have no quorum without this cosigner, or only with stock witnesses, which list nothing. An upkeep mends that.

A second lead was examined by reading, and left. With 6 stock witnesses of 40, a survey may hear only 4 of a saved checkpoint's signers, and all 4 may
lie. Nothing saved is lost by that: a new leader still needs a quorum to sign what it inherited, and a cosigner on an old disk counts among the liars. But a replica
on an old disk may then be unable to tell. Waiting for 25 answers would keep a registry from starting that has its quorum only with the stock ones.

**Test.** `TestFloorFromStrandedWitnessesDoesNotStrandAnother` in `internal/witness`.
