# A notice's draft revived what a later change had ended

**Found by** a model acting as tester of the changes to notices, histories and lookups. 0.12.0 shows it too.

**How it showed.** A route and a set fell, and their numbers were later sold and bought back. The drafts put both in force again. So did the draft of an addition to a set, after a replacement or removal that got no draft.

**Cause.** The trial relies on stamps, and a sale leaves none on what it never found. A change with no draft leaves nothing at all.

**Fix.** No write is drafted at numbers that a later transfer moved, if that stands (`wasSoldAfter`). An edit of a set that gets no draft withdraws the earlier ones that it undid.

**Test.** `TestANoticesDraftsReviveNothingThatWasEndedLater`.

**Cost.** An assignment gets no draft even if those sales kept assignments, since the state does not say.
