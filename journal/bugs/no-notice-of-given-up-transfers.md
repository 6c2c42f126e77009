# No notice tells of a transfer that was given up

**Found by** a model acting as tester of the operator's tools, as a lead.

**How it showed.** Release 0.4.0 gave up a transfer, and [certified a state that still had it](replay-resumed-recovery-keeps-given-up-entries.md). The recovery that corrected this gave the numbers back.
`notices` wrote none, and `explain holder: --all` said that nothing was undone. A right recovery that gives a transfer up is as silent.

**Cause.** Notices and the impact are made from verdicts, and a lost entry has no verdict and names no party.

**Fix.** None, and none was tried. With no state from after the entry, nothing can name its parties. With one, such as the old seed or an audit's progress, it could be compared with a replay to the same size.
But a notice proves each of its claims by an entry, so it would need a new kind of claim. By hand, `explain RESOURCE` in the old directory and in the new one shows the two holders.

**Test.** `TestKnownIssueNoNoticeTellsOfATransferThatWasGivenUp`, which is expected to fail.
