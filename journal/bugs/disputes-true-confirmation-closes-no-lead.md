# `explain leads: --disputes` closed no lead

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** An honest seller confirmed its sale to a suspect, and the lead stayed.

**Cause.** Commit 0ec11e6a made such a file need `--accept`, which only `rule` had. No release has this.

**Fix.** `explain` takes the flag too.

**Test.** `TestOneMembersDisputeLeadsToTheOtherVictimAndToARuling`, seen failing.

**Cost.** None.
