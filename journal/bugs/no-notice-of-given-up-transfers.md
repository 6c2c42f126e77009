# No notice told of a transfer that was given up

**Found by** a model acting as tester of the operator's tools, as a lead.

**How it showed.** Release 0.4.0 gave up a transfer, and [certified a state that still had it](replay-resumed-recovery-keeps-given-up-entries.md). The recovery that corrected this gave the numbers back.
`notices` wrote none, and `explain holder: --all` said that nothing was undone. A right recovery that gave a transfer up was as silent.

**Cause.** Notices and the impact are made from verdicts, and a lost entry has no verdict and names no party.

**Fix.** [Every holder is told](../notices.md#entries-that-were-given-up), with the numbers that moved where an earlier state shows them. `notices` lists those holders, and the impact points to it.
A recovery keeps the progress from before a loss, which its own refusal would replace. With no earlier state nothing can name the parties, so a holder that only the lost entries enrolled gets no notice.

**Test.** `TestNoticesTellOfATransferThatWasGivenUp`, `TestNoticesTellOfATransferThatWasLostFromTheMiddleOfTheLog`, `TestEveryHolderIsToldOfEntriesThatLeftNoTrace` and
`TestANoticeCannotLieAboutWhatWasGivenUp` in `internal/recovery`. The correction of a wrong certificate takes the same comparison, with the previous seed, and has no test of its own.
