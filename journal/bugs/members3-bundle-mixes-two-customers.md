# A bundle in an outage mixes two customers' fields

**Found by** a model tester, as `members3-bundle-mixes-two-customers`.

**How it showed.** While the witnesses were paused, a creation exited 3, alone or in a bundle. A bundle that was drafted later, with another creation of that record, exited 0 from the same memory. The record had the second's `netname` and the first's `descr`. Once the first is saved, the bundle is stopped.

**Cause.** A bundle writes a note for other commands, but takes no turn and never asks `Client.Awaited`.

**Caused by a fix?** No. 0.18.0 does the same, and 7a3dfc0b was incomplete.

**Fix.** `change submit` takes the turns and asks for awaited changes in one place, for each creation of a file that was never sent, be that one change or a bundle.

**Test.** `TestNoBundleCreatesOverACreationOnItsWay`.
