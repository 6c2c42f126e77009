# With cosigners 250 ms away, a lost leader makes updates take over 2 s

**Found by** a model tester of release 0.17.0, as `core-lost-leader-passes-two-seconds`. It is **open**.

**How it shows.** Witnesses and mirrors are 250 ms away, and the leader freezes. In eight losses on 0.18.0, the slowest saved update took 2.0 to 2.34 s. With no loss it takes about 1.7.

**Cause.** A round takes two trips to the mirrors and two to the witnesses, and at most two rounds are open. The election and a repeated trip come on top.

**Fix.** None. [The count of trips](../limits-of-the-round.md#a-lost-leader-among-far-mirrors) gives 1.95 to 2.08 s before any load, and says what more open rounds would gain.

**Test.** `TestKnownIssueUpdatesPassTwoSecondsAmongFarMirrors`, which was there already.
