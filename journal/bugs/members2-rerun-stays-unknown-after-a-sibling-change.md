# A rerun exited 3 for ever after a change beside it

**Found by** a model tester, as `members2-rerun-stays-unknown-after-a-sibling-change`.

**How it showed.** `route add P AS1` was lost, and `route add P AS2` saved. Every rerun of the first exited 3.

**Caused by a fix?** Yes, 400ea367.

**Cause.** The leader bars an old stamp more widely than `overtakes` ends a note, and a refused resend stays unknown.

**Fix.** If the resend is refused or held back, and the history shows only writes beside it, the command [drafts it afresh](../one-overtaking.md#unsettled-changes). The old note stays unless the new change is taken. Cost: a transfer that is drafted afresh drops a route that its own signers added meanwhile, with the warning of any new transfer.

**Test.** `TestNoCommandTakesEffectTwiceOrUndoesAColleague`.
