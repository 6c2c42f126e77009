# A ruling gave up a saved sale that a mirror's disk held

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** A lying mirror hid the tile in which the saved log ended. The honest holder was down, and its disk was a source. The only offer gave up that tile, and checks with that disk passed.

**Cause.** `Evidence.Unlinked` tried only answers and notes, and a disk has neither for its last round.

**Fix.** It also tries the end of each source. The witnesses' retained checkpoints then name the saved round.

**Test.** `TestASavedRoundThatOnlyADiskHasIsKept` in `internal/recovery`.
