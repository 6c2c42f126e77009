# A follower with a sound directory is silent after a kill in mid-round, while the mirrors are down

**Found by** a model tester's second reading of the fixes after release 0.18.0, which saw that a test had lost this case. It is open.

**How it shows.** The witnesses have signed a round that no upstream shows, and the mirrors can neither complete it nor rule it out. A follower that restarts answers nothing until a mirror or a leader is back. Release 0.18.0 answered.

**Cause.** A fix caused it: 1c3c1a24. The follower cannot tell its directory from one that was restored, or was full, just before it served that round.

**Why it stays.** To answer would let that other follower go back behind what it had served, which is worse than silence.

**Test.** `TestKnownIssueAFollowerWithASoundDirectoryAnswersAfterAKillInMidRound`.
