# The fault tests ran out of file descriptors on a busy machine

**Found by** the models that ran the whole suite while other work loaded the machine.

**How it showed.** Up to 18 drills failed at once with "too many open files", at a limit of 20,000. The count rose by 1,300 a second, and fell again as the drills ended, so it was no leak.

**Cause.** All 20 drills ran at once in one process. Each allows 1,200 calls under way, holds both ends of each, and reaches that number when its cluster is starved.

**Fix.** As many run at once as there are descriptors and cores for: six on 32 cores. No drill's limits, timing, load or seed changed.

**Test.** The tests of `internal/drill/faults`.
