# After a lost round, one lying witness stopped writes

**Found by** a model reproducing known issues.

**How it showed.** The liar passed the lost round on, with no term, to 7 of 16 witnesses. Neither that round nor its rival could get a quorum.

**Cause.** A request with no term was never refused.

**Fix.** A cosigner that has heard a leapt term is not moved by a request with no term. It still signs the tree that it is at, which a mirror asks of
itself, and the first tree of an epoch, which a recovery asks for.

The fix is partial. If all three holders of a round lose their disks and all five replicas answer the survey, the term does not leap, and the liar can
still split the witnesses. Refusing after any term would end that too, by dropping one comparison in `checkTermless`. It was not done because the
tests and scripts that play an intruder send no term, and would then be refused by any cosigner that has met a leader. They have to learn terms first,
as the drill's intruder has. That was done later: see [cosigner-takes-a-round-with-no-term](cosigner-takes-a-round-with-no-term.md).

**Test.** `TestLostRoundThatIsPassedOnWithNoTermMovesNobody` and `TestRecoveryOpensAnEpochWhoseLeaderHasAlreadyAsked` in `internal/witness/gate`.
