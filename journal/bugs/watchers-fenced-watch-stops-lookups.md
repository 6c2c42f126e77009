# After a `watch` in a fenced epoch, no follower could answer that client

**Found by** a model acting as tester of the fixes to the watch, the follower and WHOIS.

**How it showed.** The watch took the epoch's last round from the cosigners, and remembered it. A follower that was fed by the mirrors stayed a round earlier, so lookups there failed until the recovery.

**Cause.** Only the watch asked the cosigners for a round whose note no leader had handed on.

**Fix.** A follower does the same in a fenced epoch, with the same code.

**Test.** `TestAFollowerReachesAFencedEpochsLastRound`.

**Cost.** A fenced follower asks each cosigner one more question, down to once a minute.
