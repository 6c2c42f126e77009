# A leader whose room for parcels was full called saved changes refused

**Found by** a model acting as tester of the ports' turns and limits, before a release had it.

**How it showed.** The witnesses stalled for 4 s while 40 large requests were sent again through the other replicas. Up to a third of the saved changes in them came back refused.

**Cause.** The [bound on undecided parcels](stress-q49-parcels-exhaust-memory.md) refused a whole parcel without looking in the log, and even at a replica that no longer led.

**Fix.** Only the leader applies the bound, and it refuses through `refuseAll`, as in every other overload.

**Test.** `TestAParcelIsBusyWhileUndecidedOnesFillTheRoom` in `internal/replica`.

**Cost.** Such a parcel waits for no search of old entries, so an old change in it may end as unknown.
