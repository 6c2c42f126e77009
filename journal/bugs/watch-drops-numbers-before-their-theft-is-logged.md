# A watch dropped numbers after a recovery, and missed their theft when it was logged later

**Found by** a model fixing the watch, by reading. A model acting as fixer reproduced it in a Go test.

**How it showed.** Just after a recovery, an intruder took a holder's block out of the served state, and logged nothing about it. The watch warned that the block was not listed, and dropped it.
When the intruder then logged an allocation of the block from the pool, the watch flagged nothing.

**Cause.** The watch believed the registry's list about what a recovery had taken away, unless a transfer had already moved the numbers. The intruder chooses when to log that transfer.

**Fix.** The list after a recovery only adds numbers. Those that it lacks are named in a warning and stay the holder's, so the special case for numbers that were transferred is gone.
A watch that read an undone purchase itself, in the same run, still dropped the numbers, until [a later fix](watch-drops-a-block-bought-back.md).

**Cost.** More false alarms. If a recovery undoes a purchase from before the watch's run, the rightful holder's changes to those numbers are flagged until the buyer takes them out of the position, as the warning says.
Only the whole log shows that the buyer has [no other title](watch-excuses-theft-of-a-rebought-block.md).

**Test.** `TestATheftThatIsLoggedOnlyAfterARecoverysListLackedTheNumbersIsFlagged`. The test that such numbers were dropped is now `TestNumbersWhosePurchaseWasUndoneAreNamedAndStayInThePosition`.
