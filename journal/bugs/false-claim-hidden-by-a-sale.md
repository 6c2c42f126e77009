# A sale or a new fact hid a false claim from every later audit

**Found by** a model acting as tester of the rules. It was a known issue of 0.10.0.

**How it showed.** With the log key and one edit key, an intruder gave an assignment a status or country that its holding did not have. Once its first number was sold, or any fact of the holding changed, an audit exited 0, and the false fact stood.

**Cause.** The claim was compared with the state that the replay ended with, which no longer had the facts of its time.

**Fix.** A replay [notes what becomes of the facts](../false-claims.md), and judges each claim by those of its time. Progress that an earlier release saved is replayed again.

**Test.** `TestAFalseClaimIsListedWhateverFollowsAndWhereverAReplayPauses`, `TestEveryReplayJudgesAClaimByTheFactsOfItsTime` and `TestProgressWithUnjudgedClaimsHidesNoFalseOne` in `internal/replay`.
