# One witness with a slow clock could push writes past 2 s

**Found by** a model that fixed the nodes, from a lead that another had left. It reproduced it on the real programs.

**How it showed.** One witness of the quickest quorum was a day behind, and the spare ones answered 430 ms after that quorum. These are the times of writes that came a second apart:

| Round trip to the quorum | No false clock | A false clock | With the fix |
|---|---|---|---|
| None | 0.1 s | 0.9 s | 0.9 s |
| 250 ms | 1.1 s | 1.4 s | 1.2 s |
| 600 ms | 1.3 s | 2.1 s | 1.4 s |

**Cause.** The wait of 500 ms for a better line began when the quorum was complete, however long that had taken. After a lull a write waits for a refresh and then for its round, so it paid twice. Release 0.6.0 cut that wait short by mistake, and so did not have this.

**Fix.** The 500 ms count from the start of the round. A slower quorum waits only the usual 50 ms more.

**Cost.** If the spare witnesses take over 500 ms, and over 50 ms more than the quorum, one false clock makes checkpoints look old, as in 0.6.0. A date that is too old breaks no promise, and a slow write does. To keep the long wait for refreshes alone would not do, since a write can arrive during one.

**Test.** `TestAWitnessWithASlowClockCannotPushAWritePastTwoSeconds`.
