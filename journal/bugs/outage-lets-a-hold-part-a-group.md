# A hold parted a group if the witnesses paused

**Found by** a model acting as tester of recorded histories, before 0.14.0. No release had groups.

**How it showed.** The witnesses were away for 4 s while one group of 600 changes was sent, and a hold began. 256 or 512 were saved, and the rest were held.

**Cause.** The leader let go of its lock after every 256 changes, and after a wide one, so a group could lie in two rounds. The outage dropped the second, and its resend met the hold.

**Fix.** `admitRun` goes on to the end of a group. One round then saves or drops it whole, also if the leader is lost.

**Test.** `TestOneHoldOfTheLockAdmitsAWholeGroup`, seen failing. The tester's scene on the real programs now saves all 600.

**Cost.** One hold of the lock can take a request's 2,000 changes, each within `rules.FewReads`.

**Left.** A wide change that is not its group's first still awaits its turn outside the lock. Admitting all of those at once would let one request stall every other write.
