# A slip that `recover` refused keeps the ruling from being put back

- **Found by** a model tester. It breaks R12: the way on that a refusal names fails.
- **How it showed.** With writes stopped, an exception was deleted by mistake. `recover --wait` ended, and said "To keep them, give --ruling a file that has every decision". The file as it had been was refused too, for losing `undone:KEY@X` (2 of 2). No file has both decisions. The second refusal offers a `--take-back`.
- **Cause.** `Given.Note` notes a ruling as tried before `checkTried` refuses it.
- **Did a fix cause it?** Yes, the guard on tried decisions: 0.18.0 redrafts both times.
- **Idea for a fix.** Do not note a ruling that `recover` refuses for a loss, or let the earlier ruling come back without a flag.
- **Test.** e2e/rulings `TestKnownIssueARefusedSlipKeepsTheRulingFromBeingPutBack`.
