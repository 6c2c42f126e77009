# Slow witnesses counted for a checkpoint, but not for a survey

**Found by** a model acting as tester of the cosigners.

**How it showed.** With half the witnesses taking 6 s, two mirrors that restarted never became ready, and writes stopped.

**Cause.** Only `add-checkpoint` outlasted the 5 s limit. Every other call was dropped then.

**Fix.** Every call stays open past 5 s, and is made again beside itself. A survey's calls end only with the survey. A fence, a record or a single
status gets 20 s, since a command must at some point report that there is no quorum. Against frozen witnesses, that refusal takes 20 s and not 5.

**Test.** `TestWitnessesThatOverrunTheUsualLimitAnswerASurveyAndAPoll`.
