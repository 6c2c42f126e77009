# A rerun of `recover` that is refused for its ruling leaves the old record on the trustees' screens

- **Found by** a model tester. It breaks R10 and R12.
- **How it showed.** The trustees were asked "Sign the record?". The commander interrupted `recover --wait`, deleted an exception that was a theft, and ran it again. It said "drafting the record again", and was then refused for want of `--take-back`. The question stayed, and `incident status` told the trustees to sign. One said yes, and the rerun with the flag was refused: the record with the theft was fixed (2 of 2). The same edit during the wait withdraws the question.
- **Cause.** `advance` in cli/incident/recover_run.go calls `WithdrawRecord` only if this process saw the edit.
- **Did a fix cause it?** Yes, the refusal of 56fa88f4: 0.18.0 redrafts, which withdraws the question. 688d9d84 mended only an edit during the wait.
- **Fix.** The recovery itself says that it has given up the draft (`Outcome.GaveUpDraft`), for any changed option. If the run ends with no new record, the desk withdraws the old one, whichever run posted it.
- **Test.** e2e/board `TestARefusedRerunWithdrawsTheOldRecord`.
