# An honest mirror that is only unread has a `tainted` range

**Found by** a model acting as tester of the fixes to dates. 0.6.0 had it.

**How it showed.** A mirror's proxy answered 503 for tiles. The findings gave it `tainted` from entry 0, and a `when`, beside `unread`.

**Cause.** `dateDepartures` took every source that was not proven to its end for one that departs.

**A fix that failed.** "Check later epochs' seals past one left to a scan, and accuse no unread source" gave such a source neither key. Then [one failed tile cleared a forged mirror](one-failed-tile-untaints-a-forged-mirror.md), so that part was taken back. The source is still marked `unread` also where no head was proven.

**Fix.** The missing fact was whether any hash had come and differed. The bisection now reports that, as `Departure.Differs`. A source with a failed read is tainted only if one did.

**Test.** `TestAnUnreadHonestCopyIsNotTainted` and `TestAFailedReadDoesNotClearAForgedCopy`, in `internal/audit`.
