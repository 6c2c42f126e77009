# One slow witness was waited for at every lapsed sale

**Found by** a model acting as tester of the operator's tools.

**How it showed.** Ten lapsed sales and one witness that answered after 9 s held a fenced recovery for 92 s. 0.6.0 took 7.

**Cause.** [An earlier fix](quick-witnesses-call-a-sale-lapsed.md) waited for all witnesses before it called a sale late, and stopped doing so only once one had failed to answer.

**Fix.** `settles` ends the wait as soon as the witnesses still to come could not change the result. Such waits also share [one limit](spent-patience-calls-honest-sales-lapsed.md), after which sales go by the first replies and a grace.

**A first try** left two open questions with a silent witness for each sale, since no grace paced them any more. Each witness now has 16 turns.

**Test.** `TestNoLapsedSaleWaitsForAWitnessThatCannotClearIt` and `TestASilentWitnessIsNotAskedAboutEverySaleOfAFlood`, seen failing. The tester's script passes.
