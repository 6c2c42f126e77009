# A replica that hid a sale got status 0 for withdrawing it

**Found by** a model acting as tester of recent fixes to the clients, by reading.

**How it showed.** The sale was saved, and the buyer held the numbers. Through a replica that left it out of the history, `change withdraw` succeeded.

**Cause.** Since [another fix](client-withdraw-says-too-late.md) only the history said whether a transfer is saved, and a history does not prove that it is complete.

**Fix.** The buyer's holdings are proven, and name the entries that gave them. The command reads those entries first. Once the buyer has passed on all the numbers the state
keeps no trace of the sale, so there the history still decides, as it did in 0.4.0.

**Test.** `TestMembersDoTheirDailyWork` (`lost/hidden`).
