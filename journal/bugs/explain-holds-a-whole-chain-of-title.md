# `explain` of a resource took memory for each forged transfer of it

**Found by** a model reading the code, and reproduced in a Go test by a model following that lead.

**How it showed.** Each transfer kept 308 bytes before its verdict was added, and `--json` then built the whole answer in memory.

**Cause.** The chain of title was a slice, and the log key can add to it without limit.

**Fix.** It is a `spill.List` in `$TMPDIR`. A link gets its verdict when it is shown, and JSON is written a link at a time. The answer is the same, but for the order of its keys.

**Test.** `TestMoreTransfersOfAResourceTakeNoMoreMemoryToExplain`, `TestAChainOfTitleIsWrittenWholeAndPrintedByItsEnds`.
