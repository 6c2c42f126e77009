# A sale that arrived just before its expiry made an honest log raise an alarm

**Found by** a model acting as tester of the replay and the rules.

**How it showed.** A sale was submitted 0.3 s before it lapsed, while the witnesses were paused for 0.6 s. It was saved, the monitor exited, and audits exited 4 until a recovery.

**Cause.** Admission judges the expiry before the round, and the audit after it. A round that the replicas have committed is saved whenever the witnesses return.

**Fix.** The sale is still listed as `lapsed` and doubtful, and the next recovery needs a decision on it. It raises an alarm only if no stall explains it. A leader admits changes while at most two rounds are open, so the third round before a sale was saved before the sale was admitted. The alarm needs a quorum of witnesses to show that this round came after the expiry. The monitor warns of the rest.

**Test.** `TestNoStallMakesAnHonestSaleRaiseAnAlarm`.

**Cost.** An intruder's lapsed sale within three retained checkpoints of its expiry, as on an idle registry, is listed and raises no alarm. The witnesses retain nothing that tells it from a stalled one. Two tests expected that alarm: one now saves three rounds first, and the other wants the listing and a refused recovery.
