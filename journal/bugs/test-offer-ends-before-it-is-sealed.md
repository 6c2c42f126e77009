# A test's two seconds for a round ran while it was being sealed

**Found by** a model that read the tests for fixed limits.

**How it showed.** With 2.5 s added to the intruder's seal, as on a slow disk, the fork and the withheld entries of `TestTheMonitorRaisesTheAlarm` raised no alarm.

**Cause.** `cosignWithout` offered a round that can get no quorum for 2 s, counted from before the seal. After that, no witness was shown it.

**Fix.** `Intruder.Offer` waits until every cosigner has had its try.

**Tried, and not a bug.** A pause of 3 s in the openings that have a patience of 1 or 3 s fails none of their tests. A sale that expires in 2 s is waited for, and only earlier checkpoints need precede it.
