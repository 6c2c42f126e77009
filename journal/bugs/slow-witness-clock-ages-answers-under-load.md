# One quick witness with a slow clock made every answer look old under load

**Found by** a model acting as tester of the nodes, as a lead. The model that fixed it reproduced it in the test below.

**How it showed.** With one clock an hour behind, and the next witness 200 ms later than the quorum, every round with changes looked an hour old.

**Cause.** Only a refresh waited 500 ms for a better line. Other rounds waited 50 ms, and under load there is no refresh.

**Fix.** A round waits 500 ms if the one before it got its better line, however late. Where none comes, rounds wait 50 ms as before.

**Cost.** Only while a false clock is in the quorum, a write waits for one more witness, for up to 500 ms.

**Test.** `TestOneQuickWitnessWithASlowClockDoesNotAgeEveryRoundUnderLoad`.
