# A failed fsync of a receipt hid that the change was saved

**Found by** a model acting as tester of the clients.

**How it showed.** With ENOSPC from fsync in the receipt's folder, a transfer was saved, and the command printed no outcome and exited 74. M19 asks for 5. Release 0.6.0 does so too.

**Cause.** `outfile` wrote under a node's policy, which ends the process.

**Fix.** It writes each file afresh, and so can use `durable.Reporting`. That goes for every file that a user names for output.

**Test.** `TestAFailedFlushIsAnErrorForTheCommandToReport`.
