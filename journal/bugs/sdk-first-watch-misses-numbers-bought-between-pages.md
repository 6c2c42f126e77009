# A first watch could miss numbers that were bought between two pages

**Found by** a model acting as tester of the clients and connectors of 0.13.0, as a [lead](../leads-0.14.md).

**How it showed.** A holder of over 1,000 holdings bought numbers while a busy registry listed them. The watch's position lacked them.

**Cause.** The watch started at the last page's checkpoint, but an earlier page was from before the purchase.

**Fix.** It starts at the first page's checkpoint, so the log shows the purchase.

**Test.** `TestAFirstWatchMissesNoNumbersThatAreBoughtBetweenTwoPages`.

**Cost.** Such a watch also shows the changes of the moment in which it was listing.
