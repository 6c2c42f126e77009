# One lying mirror made `trustee check` call every possible record wrong

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A mirror served the right edge of an unsaved round, and withheld or altered a tile of it. The record that gave up that round was called wrong, for giving up a history "that this machine could read".

**Cause.** `head.LeftOut` only proved the history's root, which takes its right edge.

**Fix.** It reports a checkpoint past the head only if that is fully cosigned, or every entry from the head to it can be read.

**Test.** `TestCheckLetsARoundGoOfWhichOneMirrorShowsOnlyTheEnd` in `internal/recovery`.
