# With mirrors that took 0.7 s, a new leader of a fenced epoch confirmed no pause

**Found by** a model acting as tester of the fixes to the cluster.

**How it showed.** Every node ran. Each `operator pause` failed after 8 s, and blamed an earlier change that did not exist. No release had this.

**Cause.** [Such a leader must hear the mirrors](cluster-untold-witnesses-hide-an-upkeep.md), and it went by a survey that gives them half a second.

**Fix.** It asks them for their records itself, and waits for as long as the request lasts.

**Tests.** `TestNewLeaderOfAFencedEpochAwaitsSlowMirrorsForAPause` in `internal/replica`.

**Cost.** One more round trip, for a pause or hold at such a leader.

**A second fix.** The survey could take 2.5 of the request's 8 s, so mirrors that took over 5 s counted as down. They now get 8 s of their own, and the refusal names them. `TestANewLeaderOfAFencedEpochConfirmsAPauseAmongVerySlowMirrors` has a mirror that takes 7 s.
