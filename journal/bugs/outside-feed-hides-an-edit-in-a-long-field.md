# A feed showed the same text before and after an edit of a long field

**Found by** a model tester of release 0.17.0, as `outside-feed-hides-an-edit-in-a-long-field`.

**How it showed.** One line changed at the end of 3 KiB of remarks. Both values were cut at 2 KiB, and looked the same.

**Cause.** The chronicle kept the start of each value, wherever they differed.

**Fix.** A value over 2 KiB is noted without the lines that both share at the start and the end. No field is cut any more, since edits at both ends would hide one again. A change with no note shows its fields whole. Notes that were written earlier stay cut.

**Test.** `TestAnEditAnywhereInALongFieldIsShown`.
