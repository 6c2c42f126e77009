# `change withdraw` said "too late" of a transfer that was never submitted

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A sale and its return were both signed beforehand. The return could not be withdrawn before the sale, and was saved afterwards.

**Cause.** The command took "the buyer holds the numbers" for "the transfer is saved".

**Fix.** It searches the history in that case too.

**Test.** `TestMembersDoTheirDailyWork` (`transfer`).
