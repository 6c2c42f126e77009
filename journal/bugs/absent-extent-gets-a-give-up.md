# A proxy's 404 for one path got a saved round offered for giving up

**Found by** a model acting as tester of the fixes to dates.

**How it showed.** A mirror answered the fence with a round, and would have served it. Its proxy answered 404 for `/log/extent`. Nothing counted as unread, and the round was offered for giving up.

**Cause.** Without an extent a log is taken to end at its checkpoint, and a mirror's last round has none yet.

**Fix.** Such a mirror counts as unread in a refusal, if it answered with more and no source has that.

**Test.** `TestAMirrorWhoseExtentIsAbsentIsUnreadPastItsCheckpoint`, seen failing.
