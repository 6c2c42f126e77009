# A replica that restarted never voted while the witnesses took over 2 s

**Found by** a model acting as tester of recorded runs under load.

**How it showed.** With two replicas down, a third stayed "catching up", and every change was refused.

**Cause.** Each survey had the same limit, which grew only with the round trip between replicas.

**Fix.** Each gets twice as long as the last one took, up to 20 s (`outlast.Limit`). So do the searches for a lost round and for a fence.
Earlier answers are not kept, since a survey must be newer than what prompted it. In an outage, a leader may take 20 s longer to resign.

**Test.** `TestSlowCosignersAreHeardAtALaterTry`.
