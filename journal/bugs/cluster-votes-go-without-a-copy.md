# A mirror that kept a lost round counted as a copy of its rival

**Found** by reading, by a model acting as tester of the core under faults. The model that fixed it reproduced it.

**How it showed.** A mirror replaces a lost round only on the rival's votes. Its refusal has the status of "stored, and lacks the votes", so the leader let the votes go. With two replicas down, one more lost disk could then stop writes. Nothing saved was at risk.

**Fix.** The refusal says that another round is kept, and the tally counts such mirrors apart. The votes go without a copy only once a quorum of mirrors has declined. Never letting them go would stop writes for good after a lost round, since each side would wait for the other.

**Left.** With two replicas down, the first round after a lost one that a quorum of mirrors keeps has no spare copy: see [a voted round with no copy](stress-q88-lost-round-stops-writes.md). A mirror of 0.13.0 or earlier still counts as a copy.

**Tests.** `TestAMirrorThatKeepsALostRoundIsNoCopyOfItsRival`, and the tally's `copies.txt`. No rule of a witness or mirror changed, and the simulation passes.
