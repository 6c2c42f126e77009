# A follower that was killed before an intruder's round went back

**Found by** a model acting as tester of the fixes to the watch and the follower.

**How it showed.** It served a route's removal, and was killed. A round with no seal was cosigned. Restarted, it showed the route again.

**Cause.** It replayed from its stored state straight to the newest checkpoint, past the one that it had last shown.

**Fix.** It takes that checkpoint before any later one, unless a recovery lies between.

**Test.** `TestARoundWithNoSealRaisesAnAlarmAndTakesNoKilledFollowerBack`.

**Cost.** One more step in a catch-up.
