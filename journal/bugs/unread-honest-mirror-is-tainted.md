# An honest mirror that was only unread had a `tainted` range

**Found by** a model acting as tester of the fixes to dates. 0.6.0 had it.

**How it showed.** A mirror's proxy answered 503 for tiles. The findings gave it `tainted` from entry 0, and a `when`, beside `unread`.

**Cause.** `dateDepartures` took every source that was not proven to its end for one that departs.

**Fix.** A source whose reads failed has neither key, unless it is proven to depart. It is marked `unread` also where no head was proven, which it was not before. The HTML report no longer draws its rest in red.

**Test.** `TestAnUnreadCopyIsNotTainted` in `internal/audit`, and `TestAnUnreadSourceIsNotDrawnAsTainted` in `internal/audit/report`.
