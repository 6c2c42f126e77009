# A command that died before its report made a second change

**Found by** a model acting as tester of the client.

**How it showed.** It was killed while writing its receipt, or died of SIGPIPE. Run again, it drafted afresh.

**Cause.** The note went before the report, and a closed pipe ended the process.

**Fix.** The note of a saved change goes last, and a closed pipe gives status 5. A refused change's note still goes first: a new change is then no second one,
while a note that a kill left behind would make every later refusal unknown.

**Test.** `TestMembersDoTheirDailyWork` (`killed`), which kills the command before and after each of its requests, and while it reports.
