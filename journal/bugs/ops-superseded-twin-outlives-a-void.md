# The twin of a voided theft took effect, and the recovery certified it

**Found by** a model acting as tester of [the fix for revived forgeries](ruling-revives-a-proven-forgery.md).

**How it showed.** A thief logged its sale twice, the second time with a lower stamp. The trustees voided the first. The tools said that the victim got the block back, and the new epoch proved that the thief held it.

**Cause.** Only some verdicts counted as forgeries, and `superseded` was not among them. Apart from that, the summary worked out who gets what back from the verdicts alone.

**Fix.** Every change that takes more effect under a ruling than without it needs a decision, whatever its verdict. The findings have `held`, from the ruled state, and the summary says "gets back" only of numbers that the holder has there, and "gives up" only of those that it has not.

**Cost.** More decisions: a change that only relied on a revived one is listed too. `--revive` takes a list with commas.

**Test.** `TestARulingRevivesNoForgeryUnseen` and `TestNobodyIsSaidToGetBackNumbersThatARevivedSaleTakes` in `internal/recovery`.
