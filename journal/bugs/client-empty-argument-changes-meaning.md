# An empty argument was taken for one that was left out

**Found by** a model acting as tester of the client.

**How it showed.** `--out ""` submitted a deletion, and an empty file name cleared a contact's details.

**Cause.** Commands tested the value, and not whether it was given.

**Fix.** Every command that talks to a registry as a client refuses an empty argument or flag, except `--trust=`.

**Test.** `TestMembersDoTheirDailyWork` (`lost/guards`).
