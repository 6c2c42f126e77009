# A first `watch` printed no earlier sale that a stolen key had signed

**Found by** a model that read the manual's caveats.

**Cause.** The look back reported only sales that lacked the holder's keys, although a running watch puts every sale to the holder.

**Fix.** It reports every earlier sale that no recovery has undone, marked `confirm`. The pool's are left out, since they are all the allocations ever made.

**Test.** `TestAFirstWatchPutsEachEarlierSaleToTheHolder`.
