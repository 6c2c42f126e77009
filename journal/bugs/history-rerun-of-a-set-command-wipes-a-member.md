# `as-set replace`, run again after status 3, made a second change and wiped a colleague's member

**Found by** a model acting as tester of clients' histories under faults.

**How it showed.** A fold of 80 edits was saved, and its reply was lost. A colleague added a member. The same command, run again as it advises, signed a second replacement.

**Cause.** The rerun asked whether its file had changed by comparing its own layout with the first run's. Whether a list lies on pages depends on the state, which the first change had altered.

**Fix.** `draft.Repeats` compares the given members with the earlier change in both layouts, and reads no state. A run that settles writes no pages, which [took a second fix](sets-rerun-saves-a-list-without-its-pages.md). `add` and `remove` share it.

**Cost.** None. A run that settles does not delete the pages of the list that was replaced. They mean nothing, and a later replacement removes them, unless they lie in a /64.

**Test.** `TestARerunOfAFoldSettlesTheFirstChange`, seen failing. Its first forms, one of which was committed, failed with the fix too: they submitted the note itself, and had the colleague share the memory. Either ends the note.

The find's script cannot run under version 7, since its relay waits for the bytes of a version 6 list. A second model checked the test against it: it has the same fold, colleague and rerun, and compares all members. It had been pinned to version 6, and now runs under 7 too.

**Checked** before 0.14.0, by a model that wrote neither fix nor test. The test is as strict as the script, though a note stands for the broken link. With `Repeats` never true, it fails under both versions.
