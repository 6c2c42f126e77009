# One frozen peer held a write past 10 s, at a replica that lacked a segment

**Found by** a model acting as tester of the replica.

**How it showed.** A saved change that was sent again got no reply for 15 or 30 s.

**Cause.** Reads asked the other copies strictly in order, and remembered no silent one.

**Fix.** `outlast.InTurn` asks the next after a second, leaves the late call open, and starts next time with the copy that was of use.
A `Source` takes no context, so if every copy is frozen, a read still lasts until their own limits.

**Test.** `TestFrozenPeerIsNotWaitedOutNorAskedAgain`, `TestSilentCopyCostsOneDelayOnceAndASlowOneStillCounts`.
