# Five ways to undo an unknown change said that nothing was there

**Found by** a model tester, as `members2-undo-still-misses-an-unknown-change`.

**How it showed.** `route reverse none`, `route providers none`, `contact erase`, and undoing a sync or a bundle each failed with no word of the noted change, which was then saved.

**Caused by a fix?** No. The fix in 400ea367 was incomplete.

**Cause.** Only listed operations looked for a note, only single notes were read, and a bundle noted only IDs.

**Fix.** Every failure asks [`Client.Awaited`](../one-overtaking.md#unsettled-changes), which reads every kind of note. A bundle is noted whole.

**Test.** `TestNoCommandTakesEffectTwiceOrUndoesAColleague` and `TestACommandSeesEveryKindOfNote`.
