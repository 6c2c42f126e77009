# A waiting replica exited while the seed was being copied to it

**Found by** a model acting as tester of the recovery.

**How it showed.** It exited as soon as the epoch's record arrived, with writes stopped.

**Cause.** That record was taken as the sign that all of the seed was there.

**Fix.** It waits until the seed's log is proven and its state loads, and logs what is lacking. A seed that is not delivered is proven
twice, and its state does not load beside the opening of the archive.

**Test.** `TestASeedThatIsStillBeingCopiedIsWaitedFor`.
