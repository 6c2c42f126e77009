# Agreeing to a listed sale certified a forgery that was in no list

**Found by** a model acting as tester of the last fixes to the audit.

**How it showed.** The replay without the ruling was given up. A voided theft had made an honest sale fail, and with it a second theft, from the buyer. Only the sale was listed. The trustees rightly let it stand, and the second theft stood with it.

**Cause.** `listUntried` counted a holder as touched only when a change of its own fell. A listed change may be revived, so it may alter its parties' state as well.

**Fix.** The parties of a listed change count as touched too.

**Cost.** The list is longer: it spreads to all who deal with a touched holder, the pool included.

**Test.** `TestASlowedReplayListsAForgeryThatRestsOnAListedChange` in `internal/recovery`.
