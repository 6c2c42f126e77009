# A backup silently left out an earlier recovery's verdicts

**Found by** a model acting as tester of faults of disks.

**How it showed.** After a flipped bit at the source, `backup` and its check exited 0 without that list.

**Cause.** Only the latest list was sought at other nodes, or counted as missing.

**Fix.** Every list is.

**Test.** `TestAnEarlierRecoverysVerdictsCountAsMissing`.

**Cost.** A registry whose nodes have all lost an old list gets status 4 from each backup, until a node is given that list.
