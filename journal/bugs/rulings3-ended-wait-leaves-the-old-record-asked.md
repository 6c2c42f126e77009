# An edit that ended `recover --wait` left the old record on the trustees' screens

- **Found by** a model tester, as rulings3-ended-wait-leaves-the-old-record-asked.
- **How it showed.** The commander deleted an exception while the trustees were asked to sign. The command ended, one trustee said yes, and the record with the theft was fixed.
- **Cause.** The new refusal ended the command, which on ending withdrew only a proposal that awaited its fence.
- **Did a fix cause it?** Yes: in 0.18.0 the edit led to a redraft, which withdrew the question.
- **Fix.** If a run that began again for an edit fails before it posts anything, the command withdraws the record, unless a trustee has signed it. It also says that copies which went by hand must not be signed. See [the design](../rulings-as-decided.md).
- **Test.** e2e/board `TestAnEditThatEndsAWaitingRecoveryWithdrawsItsRecord`.
