# Rounds with no seal froze followers in silence

**Found by** a model acting as tester of clients and readers.

**How it showed.** An intruder had valid changes cosigned with no seal after them. Followers answered from before the first, and called themselves healthy. The monitor ran on.

**Cause.** Only a false seal raised an alarm, and a missing one just left the readers behind.

**Fix.** A checkpoint that ends in no seal raises the alarm `unsealed`, in the follower and the monitor. Refusing reads instead would have let the log key take every follower out of its load balancer.

**Test.** `TestARoundWithNoSealRaisesAnAlarm`, `TestARoundWithNoSealRaisesAnAlarmAndTakesNoKilledFollowerBack`.

**Cost.** A follower stays there until a recovery, even if later rounds are sealed. A plain `audit` still finds nothing wrong with such a log.
