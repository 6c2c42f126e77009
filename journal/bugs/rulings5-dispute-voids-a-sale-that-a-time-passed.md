# A dispute voids a spared sale if the start was postponed to a time

- **Found by** a model tester. It breaks the rule of docs/ruling.md, that a dispute never brings back a decision that was taken back.
- **How it showed.** An accepted dispute had a theft from X, and disowned the real sale X. The trustees replaced `"from"` by a `"since"` after X, and gave the `--take-back` that the audit offered. They then took X out of `"disowned"`, as its error said, and X stood. The same `rule --accept` voided X by name. It exited 6, but its only `OVERRULED` was of the start, and `recover` undid the sale (2 of 2). With both edits made before the flag, the sale stands.
- **Cause.** `fallingAsDisowned` counts each disowned entry of a theft with no `From` as still falling, so `TakenBack.With` drops its retraction.
- **Did a fix cause it?** No. It is what b0e9f35e left of [the same bug with an index](rulings4-second-edit-lets-a-dispute-void-a-spared-sale.md).
- **Fix.** `fallingAsDisowned` is gone. The ledger notes the edit that takes an entry out of `"disowned"`, whether the start moved before it, with it or after it.
- **Tests.** e2e/rulings `TestNoDisputeVoidsASaleThatATimeHasPassed`, and `TestNoDisputeVoidsWhatWasTakenOutOfDisownedBeforeTheStartPassedIt`.
