# A recovery that had saved no answer took its own fence for another's

**Found by** failing the disk of `recover` just after its fence.

**How it showed.** The next run's findings had `closed: true`. That run also tried the ruling and the disk again, and if either failed it said that nothing was fenced, while writes were stopped. Roots and verdicts were right.

**Cause.** The only record of a sent fence was its saved answers, which come after it.

**Fix.** `answers` is written, empty, before the fence is sent. If the cosigners then show that epoch fenced, the fence counts as the directory's own. The empty file alone does not count, since a fence that reached nobody must still be tried first.

**Test.** `TestARerunKnowsItsOwnFenceThoughNoAnswerWasSaved` in `internal/incident/recovery`.
