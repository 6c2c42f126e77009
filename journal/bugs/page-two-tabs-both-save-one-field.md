# Two tabs that signed at once both said "Saved"

**Found by** a model tester, in Chromium on 0.17.0: row W2 of the page's faults.

**How it showed.** The second change overwrote a value that its review had never shown.

**Cause.** The only check came before the signature. The leader lets one key write over its own unseen change.

**Fix.** Tabs take turns from a last check to the outcome. That check asks the drafter again, and compares the effects with the review's. Two browsers that share a key share no lock: see `../page-signs-against-what-it-showed.md`. It costs one more review for each submission.

**Test.** `TestOfTwoTabsThatSignAtOnceTheSecondIsStopped`.
