# A watch that ended before the verdicts came never revised anything

**Found by** a model acting as tester of the client.

**How it showed.** One run warned, exited 0 and gave a position past the recovery. Later runs printed nothing.

**Cause.** The debt was only in memory.

**Fix.** While revisions or lost keys are owed, the position stays at the recovery's entry, and `--once` fails. A change in a range that was given up is revised as left out. A recovery that set nothing aside needs no replica.

**Test.** `TestAPositionDoesNotPassRevisionsThatAreOwed`.
