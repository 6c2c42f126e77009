# A cut at the head that the answers settle said that saved entries may be lost

**Found by** a model acting as tester of cosigning and the head, by reading. A model fixing the list of cuts reproduced it.

**How it showed.** `--cut-at` named the very head that the rule finds, and three witnesses had an unsaved round after it. The record, the certificate and the clients said that the epoch gave that round up.

**Cause.** Every run with a cut named each answer outside its head as abandoned.

**Fix.** Such a cut abandons no answer, unless a copy ends in a hole of the head. It is not refused, since it is also how the trustees agree to what a bad upkeep or a rival opening lost.

**Test.** `TestACutAtTheHeadThatTheAnswersSettleGivesNothingUp`, seen failing.

**Cost.** None.
