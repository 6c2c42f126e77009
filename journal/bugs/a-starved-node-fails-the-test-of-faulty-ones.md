# The test of faulty nodes failed on a starved machine

**Found by** a run of CI whose host withheld over half of its time.

**How it showed.** `TestANodeThatDragsDripsOrFloodsIsPassedOver` took 5.4 s for three chunks, and the failing node was asked twice.

**Cause.** The test was wrong: it asserted speed. A read that takes over a second is raced by the best other source, even a resting one. Delaying the honest node by 1.2 s fails the old test in the same way.

**Fix.** A further request is allowed only if the honest node's own read was slow, or the rest has ended. The test now also checks that the faulty node rests, which it never did: with `Source.fault` doing nothing, the old one passed and the new one fails.

**Failed tries.** The first excused any slow chunk, so a stalling node would have excused itself. The second demanded a rest after a flood for an index, which gets none. Two models that wrote neither found those, and the second judged the test stricter.
