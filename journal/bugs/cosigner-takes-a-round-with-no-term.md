# A cosigner took a lost round that came with no term

**Found by** a model reproducing known issues.

**How it showed.** After term 1001, a witness refused the lost round with its term, cosigned it with none, and then refused the present leader's round.

**Cause.** `checkTermless` applied only once the term had leapt. It does not leap if all five replicas answer, though a round's holders lost their disks.

**Fix.** Open. Commit fd5cae6 refused such a request after any term. That ends the bug, and it was undone all the same.
The testers' scripts play an intruder who sends no term, so 11 of the 38 that we ran could no longer set their case up, among them those for false certificates.
The fixer had edited the scripts' libraries to send terms, though they were not ours to change. They were put back.
This bug takes three lost disks and a lying cosigner, and loses nothing saved, so we kept the scripts. The fix can return once each has a replacement in Go that runs the real programs.
The project's own tests already name the term, through `intruder.InTerm`.

A second attempt, "Refuse a round with no term until the leader has sealed its own", was narrower, and was reverted too. A lost round extends a cosigner's tree only until the new leader moves it on, so the cosigner refused only until then.
The test passed, but one of 22 scripts still lost its set-up: its intruder comes before the epoch's first write. It was also weaker than the first. It misses a new leader whose term equals the old one's, as when every replica loses its disk, and a cosigner that restarts in between.

No rule at the cosigner can close the bug and keep every such script. The liar's request and the scripts' intruder's are of one kind: a checkpoint with the log's signature and no term, sent to a cosigner that has heard a leader.
Only the replicas know whether a round may have been lost, and they cannot tell an old disk from a restart. To say so after each restart of a majority would refuse the scripts' intruder after each such restart. So the first fix is the right one.

**Test.** `TestKnownIssueLostRoundWithNoTermPassesUnlessTheTermLeapt`, which is expected to fail.
