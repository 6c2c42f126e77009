# One frozen witness held a call while all nodes restarted

**Found by** a model acting as tester of the core, as a lead.

**How it showed.** The call failed after 15 s, though the replicas were back in 2 s.

**Cause.** If nobody had answered a survey, the call waited for its end, in case its own link was slow.

**Fix.** The call goes on asking the replicas while that survey is open, and once more after it.

**Test.** `TestCallAsksTheReplicasAgainWhileAFrozenWitnessHoldsTheSurvey` in `client`.
