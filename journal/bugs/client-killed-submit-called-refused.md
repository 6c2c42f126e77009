# `change submit`, run again after a kill, called a saved change refused

**Found by** a model acting as tester of the client.

**How it showed.** In an outage the second run exited 2, or 1 for a sale.

**Cause.** It made no note before sending, and marked the file only afterwards.

**Fix.** It takes the same steps as every command, with a note under the change's ID. Any note of that ID puts the change in doubt.

**Test.** `TestMembersDoTheirDailyWork` (`killed submit`).
