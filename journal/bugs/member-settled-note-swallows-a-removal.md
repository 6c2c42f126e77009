# A note outlived its settled change, so a later `contact remove` did nothing

**Found by** a model acting as tester of members' commands.

**How it showed.** A removal ended unknown, and was saved in a bundle. The key was added again. The same command then reported the old entry, and exited 0. A sync whose own reply was lost left the note of an earlier edit likewise.

**Cause.** Only a single change's submission ended its note, and only a reply ended the notes that a change overtakes.

**Fix.** A bundle ends the notes of its settled changes. A sync that succeeds looks for its earlier runs' changes in the history, if they would overtake a note.

**Test.** `TestACommandIsNewOnceABundleHasSettledIt` and `TestACommandIsNewOnceASyncInDoubtHasOvertakenIt`.

**Cost.** None.

**Left.** A change that is settled from another memory keeps its note here, and the next run reports that entry. That run cannot be told from a retry.
