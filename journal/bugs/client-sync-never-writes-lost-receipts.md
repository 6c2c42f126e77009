# A sync that was run again never wrote the receipts that it had missed

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** The steps were saved and the reply was lost. The next run said "Saved 0 of 0", and the directory stayed empty.

**Cause.** A run wrote only its own steps' receipts. A saved step also left the notes before its receipt was written, so a kill or a full disk lost it too.

**Fix.** With `--receipts`, a saved step stays noted until its receipt is written. The next run looks for noted steps in the holder's history, and fetches their receipts.
That costs a read of the history back to the oldest note, and one request for each receipt.

**Test.** `TestReceiptsThatCouldNotBeKeptAreHandedOverByTheNextRun`, and `TestMembersDoTheirDailyWork` (`lost/receipts`).
