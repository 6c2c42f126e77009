# A replica that hid a sale got status 0 for withdrawing it

**Found by** a model acting as tester of recent fixes to the clients, by reading.

**How it showed.** The sale was saved, and the buyer held the numbers. Through a replica that left it out of the history, `change withdraw` succeeded.

**Cause.** Since [another fix](client-withdraw-says-too-late.md) only the history said whether a transfer is saved, and a history does not prove that it is complete.

**Fix.** The buyer's holdings are proven, and name the entries that gave them. The command reads those entries first.

That first fix left the history to decide once the buyer had passed on all the numbers, and a model acting as fixer showed status 0 there too. Now, if every number has moved since the draft
and the history lacks the sale, the command reads the log from the draft's stamp to the oldest of those holdings.

**Test.** `TestMembersDoTheirDailyWork` (`lost/hidden`), `TestSearchLogFindsAChangeFromAnyStamp`.
