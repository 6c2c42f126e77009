# A flipped bit in a tail was reported as a rewrite

**Found by** a model acting as tester of the replay.

**How it showed.** The findings said `DEPARTS at entry 1500`, with a date, and listed no damage.

**Cause.** A tail stores no hashes, so they were computed from the damaged bytes and always fitted them. The frames' checksums
never reached the bisection.

**Fix.** A copy lists the entries whose frames are missing or fail their checksums, on workers too. The bisection notes those as
damage and goes on. A rewrite that starts right after them is reported from their start, and not as exact.

**Test.** `TestDamageInATailIsNoRewrite`.
