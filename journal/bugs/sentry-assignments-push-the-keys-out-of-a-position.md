# A few hundred assignments took the keys out of a watch's printed position

**Found by** a model acting as tester of the watch, followers and the monitor. No release has it.

**How it showed.** A holder had 600 assignments of status `ASSIGNED PI`. On another machine, with the replicas down, its watch did not resume from the position that it had printed.

**Cause.** The names of those assignments share the position's list of keys, and a long list goes whole into a file of the client's memory.

**Fix.** The position keeps the contacts, unless they are too long by themselves. Without the file the watch marks more changes, until it can list the assignments.

**Test.** `TestAPositionKeepsItsKeysWhateverTheAssignments`, seen failing. The script exits 0.

**Cost.** Such a position has its contacts before the `#`.
