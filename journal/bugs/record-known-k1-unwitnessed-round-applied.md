# A recovery applied a round that no quorum had witnessed

**Found by** a model that checked clients' records against the promises, reproducing a known issue.

**How it showed.** The fence fell while a round had 8 of 16 witnesses and no mirror. Its change stood after the recovery.

**Cause.** The head had to contain a quorum's answers, even where the answers proved its end unsaved.

**Fix.** Such a round is left out, and the record does not call that giving anything up. Where the answers fit a saved round too,
it stays, and trustees and `verify` name its entries. [The open round](../open-round.md) has the rule, and the two runs which show
that no rule can do more. A recovery with a round in doubt waits up to 10 s for slow cosigners. The drill's checker had accepted
any entry at a recovered head, and counts the answers itself.

**Test.** `TestARoundThatNoQuorumAndNoMirrorSawIsLeftOut`, `TestARoundThatMayHaveBeenSavedStaysAndIsNamed`,
`TestARoundThatTheAnswersProveUnsavedIsLeftOutWithNoRuling`, `TestARecoveryLeavesOutARoundThatNoQuorumAndNoMirrorSaw`,
`TestSchedulesBreakNoPromise`.
