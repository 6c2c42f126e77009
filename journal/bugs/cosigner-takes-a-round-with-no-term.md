# A cosigner took a lost round that came with no term

**Found by** a model reproducing known issues.

**How it showed.** After term 1001, a witness refused the lost round with its term, cosigned it with none, and then refused the present leader's round.

**Cause.** `checkTermless` applied only once the term had leapt. It does not leap if all five replicas answer, though a round's holders lost their disks.

**Fix.** A request with no term is refused after any term. In an epoch that escrows a vote always needs one, which covers its tree.

Commit fd5cae6 first did that, and was undone for 0.7.0.
The testers' scripts play an intruder who sends no term, so 11 of the 38 that we ran could no longer set their case up, among them those for false certificates.
The fixer had edited the scripts' libraries to send terms, though they were not ours to change. They were put back.
This bug takes three lost disks and a lying cosigner, and loses nothing saved, so we kept the scripts.
The project's own tests already name the term, through `intruder.InTerm`.

A second attempt, "Refuse a round with no term until the leader has sealed its own", was narrower, and was reverted too. A lost round extends a cosigner's tree only until the new leader moves it on, so the cosigner refused only until then.
The test passed, but one of 22 scripts still lost its set-up: its intruder comes before the epoch's first write. It was also weaker than the first. It misses a new leader whose term equals the old one's, as when every replica loses its disk, and a cosigner that restarts in between.

No rule at the cosigner can close the bug and keep every such script. The liar's request and the scripts' intruder's are of one kind: a checkpoint with the log's signature and no term, sent to a cosigner that has heard a leader.
Only the replicas know whether a round may have been lost, and they cannot tell an old disk from a restart. To say so after each restart of a majority would refuse the scripts' intruder after each such restart. So the first fix is the right one.

**Test.** `TestLostRoundThatIsPassedOnWithNoTermMovesNobody`, and the scenario `a-new-leader-shuts-out-the-old-and-sees-its-lost-round`, in `internal/witness/gate`.
