# After `record sync`, a repeated command said "Saved" and changed nothing

**Found by** a model acting as tester of the client.

**How it showed.** An edit ended unknown, and a sync overwrote it. Typed again, the edit only settled the old change.

**Cause.** Only the single commands dropped the notes that a saved change overtakes.

**Fix.** `Client.SubmitMany` drops them, for every caller. It reads the folder of notes once for each call.

**Test.** `TestMembersDoTheirDailyWork` (`lost/guards`), `TestOnlyALaterChangeEndsANote`.
