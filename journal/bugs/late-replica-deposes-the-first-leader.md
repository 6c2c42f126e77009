# A replica that started late deposed the first leader

**Found by** a model acting as tester, once, after a recovery on a starved machine. It was in 0.14.0 to 0.16.0, and probably in every release before.

**How it showed.** The log had "joining on the witnesses' word", and a leader of term 2 gave way to one of term 8782872578 half a second later. Writes waited meanwhile. Nothing was lost.

**Cause.** A starting replica made its term leap on reports that it had gathered before it asked the witnesses. The others had elected a leader since.

**Fix.** It goes on asking its peers, and puts a leap off while they have a leader or are about to. See [the design](../first-leader.md).

**Tests.** `TestNodeWhoseWitnessesAnswerLateFollowsTheLeaderThatWasElectedMeanwhile`, `TestWhenASurveyMayEndOnTheWitnessesWord` and `TestOnlyAMajorityOfThoseThatAreReadyLeapsAtOnce`.

**Left.** Two surveys that end within one poll of each other can still cost an election. So can a replica that reaches only two others, after 5 s.
