# A watch put back numbers that were taken out of a shortened position

**Found by** a model acting as tester of the last fixes to the clients.

**How it showed.** A recovery undid a purchase by a holder with 1,100 ranges. The holder took the block out of its position, as the warning said. The next watch put it back, and flagged the rightful holder's changes.

**Cause.** If a list ended in a digest, the watch read the stored list and ignored what the position showed. A range past the first 1,000 was not shown at all.

**Fix.** The stored list supplies only the ranges that did not fit. A range with a minus before it is left out wherever the list has it, and the warning gives the text to put in.
Older programs refuse a position with a minus, but no watch prints one.

**Test.** `TestNumbersThatAreTakenOutOfAShortenedPositionStayOut`.
