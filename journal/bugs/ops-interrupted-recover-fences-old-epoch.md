# After Ctrl-C, or a run without the network, the same `recover` was refused for good

**Found by** a model acting as tester of the operator's tools.

**How it showed.** With a trust file from before an upkeep, the first run signed a fence of the closed epoch. Every later run asked for a new `--dir`.

**Cause.** A question to the cosigners that failed counted as "no newer epoch", and a signed fence counted as a decision.

**Fix.** A run that is stopped signs nothing. The fence of a closed epoch is drafted again if it has no record and too few answers, while only upkeeps have followed.
At first one with no answers was drafted again after a recovery too, which was [a worse bug](ops-killed-recover-fences-recovered-epoch.md).
That recovery may have dealt with this very incident, and a repeated command must not stop writes again. So release 0.5.0 refused the directory.

What tells the two cases apart is which came first. A run that drafts a fence without hearing a quorum now notes the time in `fence.blind`. The fence is drafted again if the latest recovery's certificate was cosigned before that.
It goes by the oldest time of more witnesses than may lie. With no note, no certificate or a note from the future, the directory is refused as before. A clock that ran fast by more than the time until colleagues finished would fool it.
Noting only that the fence was never sent was rejected: colleagues may recover while the first machine has no network.

Refusing to sign until a quorum has replied was rejected, since answers to a fence must add up over runs.

**Test.** `TestAStoppedRunSignsNoFence`, `TestAFenceThatReachedNobodyIsDraftedAgainAfterAnUpkeep`, `TestAFenceThatReachedNobodyIsDraftedAgainIfTheRecoveryWasEarlier`, `TestAFenceThatReachedNobodyDoesNotStopTheEpochOfARecoverySince`.
