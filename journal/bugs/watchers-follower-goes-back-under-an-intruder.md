# A follower that was killed after an intruder's round came back at an older checkpoint

**Found by** a model acting as tester of the fixes to the watch, the follower and WHOIS.

**How it showed.** A route's removal was served. An intruder had a round with no seal cosigned, and the follower was killed. After its restart WHOIS showed the route again. The same followed a forgery, if the witnesses were out of reach.

**Cause.** `shown` has the last checkpoint that was replayed, but readers get the last that is truly sealed. That one was stored only twice a minute.

**Fix.** Whenever the two differ, the sealed checkpoint is stored first.

**Test.** `TestAFollowerThatIsKilledInAnAlarmKeepsItsLastTrueSeal`.

**Cost.** One more sync of the log, only under an intruder.
