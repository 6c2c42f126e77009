# Saved changes that were sent again were read from the log with no turn

**Found by** a model acting as tester of floods and limits.

**How it showed.** 1,000 connections that resent two large changes took a replica past 1 GiB, and many outcomes were `unknown`.

**Cause.** `readSaved` and the proofs after it ran outside the address's turns at the disk.

**Fix.** They run in one such turn, and the bytes read are charged. A change whose turn does not come in time is `unknown`, since a refusal would say that it is not saved.

**Tests.** `TestNoRouteReadsTheLogOutOfTurn` in `internal/server` floods and trickles every route in the API's table.

**Cost.** An address's resent changes wait behind its own reads of the log. New changes do not.
