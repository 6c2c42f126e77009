# A sale that lapsed while a round waited for cosigners was saved as they returned

**Found by** a model acting as tester of the fixes to nodes.

**How it showed.** After 51 s without a quorum, a sale was saved 15 s past its expiry, with every clock right.

**Cause.** [The second version](core-restart-saves-a-lapsed-sale.md) of the leader's clock took a round's timestamps for the time at its end. A stalled round keeps its early cosignatures.

**Fix.** The timestamps only bound the time, by the round's start and end. The leader goes by its own clock within those bounds, so a right clock is never corrected.

**Test.** `TestOldTimestampsOfAStalledRoundDoNotPutARightClockBack`. It calls the new function, so only the tester's script was seen to fail.
