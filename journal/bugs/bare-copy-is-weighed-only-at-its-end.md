# A saved round before the end of a bare copy can be given up unseen (open)

**Found by** a model that fixed [the same bug for a mirror's whole directory](refused-upload-hides-a-disks-sale.md), by reading. A Go test shows it; it was not run on separate processes.

**How it shows.** Of the two mirrors that saved a round, one has rolled back. A flood of checkpoints has made the witnesses forget the round. The other mirror's copy has more entries after it, from an upload that it refused. The offer then drops the round, with no `in_doubt`, if that copy has no `cosigner/`. From reading, the same holds if only a worker reads the copy, or if its mirror serves it and gives no answer.

**Cause.** Such a copy does not say where its last cosigned round ends, so only its very end is weighed. The witnesses can rule that out, which says nothing of the entries before it.

**No fix was attempted**, for want of time, and none is shown to be impossible. One would weigh each prefix that the witnesses cannot rule out, and must then say which of them the trustees may keep.

**What helps.** A member's `--receipt` settles it, as does the mirror's whole directory as a `--source`.

**Test.** `TestKnownIssueABareCopyIsWeighedOnlyAtItsEnd` is expected to fail.
