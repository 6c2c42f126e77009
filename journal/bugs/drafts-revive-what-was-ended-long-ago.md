# A notice's drafts revived what was ended long ago

**Found by** a model acting as tester of notices, by reading. The model that fixed it reproduced it.

**How it showed.** An assignment, a route and a set were made by changes that fell, and ended by changes that stand. Over 2²² entries later, the notice drafted all three again.

**Cause.** Only the tombstone kept the draft out, and the state had dropped it.

**Fix.** If an innocent change is that old, and the state has no trace of its record or set, the log is searched for a later write that stands (`notices/ended.go`). If part of the log is in no source, those changes get no draft.

**Test.** `TestNoDraftRevivesWhatWasEndedLongAgo`, seen failing. It logs 4.3 million entries, and takes 500 MiB and most of a minute on a busy machine.

**Cost.** `notices` then reads the log from the first such change, before it writes any notice. With those 4.3 million seals it took about a second; full size was not timed.
