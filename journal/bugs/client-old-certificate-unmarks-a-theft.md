# An old certificate turned a proven "set aside" into "kept"

**Found by** a model acting as tester of the client.

**How it showed.** `verify --certificate`, with the first of two recoveries, unmarked a theft that the second had voided.

**Cause.** The certificate's standing overwrote the history's, whichever was older.

**Fix.** A certificate counts only where it is the later word. Then every standing that it gives is shown, also left out and given up.

**Test.** `TestAnEarlierRecoveryNeitherUnmarksAHistoryNorIsToldAgain`.
