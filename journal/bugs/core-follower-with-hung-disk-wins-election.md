# A follower whose disk hung won an election, and led without doing anything

**Found by** a model acting as tester of the core.

**How it showed.** One follower's fsync hung and the leader paused. In about one such election in six, every change was refused from then on.

**Cause.** Three other votes elect a node without its own disk. The watch on the leader's disk began only once its first entry was applied.

**Fix.** A node does not stand while a write is open. Slow disks still elect, since their writes end. In case the disk hangs later, the watch runs
from the election on.

**Test.** `TestFollowerWhoseDiskHangsDoesNotStand` in `internal/replica/consensus`. The earlier start of the watch has no test of its own.
