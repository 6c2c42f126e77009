# A running `watch POOL` did not follow numbers that `pool add` brought

**Found by** a model acting as tester of the clients, from reading. A model acting as fixer showed it on real processes and in a Go test.

**How it showed.** The added numbers were missing from the position. A forged transfer of them that did not name the pool was not printed.

**Cause.** A watch gained numbers only from transfers.

**Fix.** An addition counts as a transfer to the pool from nobody. Unlike a purchase it excuses no earlier change to those numbers, since an intruder can log an old addition again.

**Test.** `TestARunningWatchOfThePoolFollowsNumbersThatAreAdded`.
