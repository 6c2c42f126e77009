# One lost slot and a restart made a witness sign a false adjacency

**Found by** a model tester of the fixes after release 0.18.0, as `watch2-damaged-slot-makes-a-false-adjacency`.

**How it showed.** A thinned ring ended [A][B][A], B's slot was damaged, and the witness restarted. The ring became [A][C][A], which says that nothing was cosigned between A and C.

**Cause.** A fix caused it: 0fed8d00, which gave reversed slots their meaning. With the highest number in two slots, a restart went on after the first copy.

**Fix.** It goes on after the last copy, in the ring's order. The seeded test then found a second way. A power cut that loses a write leaves the row of the lap before, and almost a lap later that row reads as reversed with the slot before it. So the oldest eight slots of a ring that has come round claim nothing. Clearing such rows at a start was not built, since a wrong guess at the ring's end would erase good ones. No format changed.

**Test.** `TestNoLostSlotOfAThinnedRingMakesAFalseAdjacency` and `TestARestartGoesOnAfterTheLastCopyOfTheNewestCheckpoint`.

**Cost.** The `minutes` and `ten-minutes` rings give up a claim eight slots before they would overwrite it. Release 0.18.0 still goes on after the first copy, so a witness that loses that slot and is then started with 0.18.0 can write the false order.
