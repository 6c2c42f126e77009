# A rerun saved a list whose pages were gone, and so ended the whole set

**Found by** a model acting as tester of the fixes to the `as-set` commands.

**How it showed.** A large `add` saved its pages and ended as unknown. The pages were deleted, or their block was sold. The rerun said "Saved", and the set had to be signed again.

**Cause.** Nothing checked a noted list's pages before it was sent again. Release 0.11.0 hid that for a deletion, by writing the pages anew; 4d3bc031 stopped that, and so caused this half. The sale showed in 0.11.0 too.

**Fix.** A missing page is part of what a change destroys, in `Client.Losses`. So a rerun and `change submit` both stop, and say to sign afresh.

**Cost.** One lookup for each page before a list is sent. A sale between that check and the leader can still end the set, until [version 7](../rules-7.md).

**Test.** `TestAListIsNotSentOnceItsPagesAreGone`, seen failing.
