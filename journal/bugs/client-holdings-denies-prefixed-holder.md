# `holdings holder:HANDLE` proved that the holder did not exist

**Found by** a model acting as tester of the clients.

**How it showed.** `cadastre holdings holder:ALPHA`, WHOIS `-i org holder:ALPHA` and RDAP `/entity/holder:ALPHA` all proved that there was no such holder.

**Cause.** Each put `holdings:` before the text, and `holder:ALPHA` was then read as the handle.

**Fix.** They drop the prefix with `state.HolderName`, RDAP and WHOIS from version 3 of the wording. `state.ParseQuery` is unchanged, since saved receipts hold its text.

**Test.** `TestAHoldersHoldingsAreFoundWithThePrefixToo`, and for the command `TestEachAffectedHolderGetsANoticeThatProvesItself`.
