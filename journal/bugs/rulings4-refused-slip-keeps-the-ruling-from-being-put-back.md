# A slip that `recover` refused keeps the ruling from being put back

- **Found by** a model tester. It breaks R12: the way on that a refusal names fails.
- **How it showed.** With writes stopped, an exception was deleted by mistake. `recover --wait` ended, and said "To keep them, give --ruling a file that has every decision". The file as it had been was refused too, for losing `undone:KEY@X` (2 of 2). No file has both decisions. The second refusal offers a `--take-back`.
- **Cause.** `Given.Note` notes a ruling as tried before `checkTried` refuses it.
- **Did a fix cause it?** Yes, the guard on tried decisions: 0.18.0 redrafts both times.
- **Fix.** The note of a ruling that `recover` refuses has the subjects of the refusal. On those it is a question, which either the flag or the earlier file answers. Its other decisions are guarded as before.
- **Test.** e2e/rulings `TestARulingCanBePutBackAfterARefusedSlip`.
