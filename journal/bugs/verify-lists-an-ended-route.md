# A verified answer listed an ended route as an ordinary field

**Found by** a model tester, in Chromium on 0.17.0: row W10 of the page's faults.

**How it showed.** After part of a routed block was sold, both the page and `cadastre verify` showed the route.

**Cause.** A record keeps its routing fields after a sale has cut it, and a saved answer was printed raw.

**Fix.** The printer asks `inforce.MayCount`, and marks such fields as ended. It marks those of a split record as not shown to be in force, unless the answer has one holder for all of it. `lookup inside:` uses the same printer. The JSON is as it was.

**Test.** `TestASavedAnswerMarksAnEndedRouteAndSaysWhatItLeavesOut`.
