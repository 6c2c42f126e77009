# After Ctrl-C, or a run without the network, the same `recover` was refused for good

**Found by** a model acting as tester of the operator's tools.

**How it showed.** With a trust file from before an upkeep, the first run signed a fence of the closed epoch. Every later run asked for a new `--dir`.

**Cause.** A question to the cosigners that failed counted as "no newer epoch", and a signed fence counted as a decision.

**Fix.** A run that is stopped signs nothing. The fence of a closed epoch is drafted again if it has no record and too few answers, while only upkeeps have followed.
At first one with no answers was drafted again after a recovery too, which was [a worse bug](ops-killed-recover-fences-recovered-epoch.md).
So that part is open. After a later recovery, the directory is still refused: that recovery may have dealt with this very incident, and a repeated command must not stop writes again.

Refusing to sign until a quorum has replied was rejected, since answers to a fence must add up over runs.

**Test.** `TestAStoppedRunSignsNoFence`, `TestAFenceThatReachedNobodyIsDraftedAgainAfterAnUpkeep`, and for the open part `TestKnownIssueFenceThatReachedNobodyNeedsANewDirectoryAfterARecovery`.
