# The monitor kept no note of a lapsed sale, so a recovery was refused after its fence

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** The monitor warned of the sale. Within ten minutes `recover` ran in its directory, stopped writes, and then asked for a decision. No release had this bug.

**Cause.** The check before the fence went by the saved alarm. [The fix for stalled rounds](engine-stalled-round-saves-a-lapsed-sale.md) left only a log line.

**Fix.** The monitor notes the round in `irregular.json`.

**Test.** `TestAMonitorNotesALateSaleForTheCheckBeforeTheFence`.

**Cost.** None.
