# A recovery deleted its copy of the head's end while it still read it

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** A recovery that needed `unsaved/` across a chunk's end opened the epoch, and then failed with "no copy holds entry 65280".

**Cause.** The copy was removed before the documents were checked.

**Fix.** It is removed last. The findings still name it among the sources that were read.

**Test.** `TestTheCopyOfAHeadsEndStaysUntilTheDocumentsAreChecked` in `internal/recovery`.
