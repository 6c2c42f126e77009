# "Replace it" kept fields that the review said would go

**Found by** a model tester, in Chromium on 0.17.0: row W4 of the page's faults.

**How it showed.** A creation was drafted before another tab made the record. After "Replace it", `descr` stayed. With a contact it ended in a refusal.

**Cause.** The question came at sending, when the signed bytes were already a merge, which keeps what exists.

**Fix.** Such a draft is no longer signed or sent. Its form, which is kept, asks the question while drafting, and so drafts a true replacement.

**Test.** `TestAReplacementDoesWhatItsReviewSays`.
