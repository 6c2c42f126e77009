# A repeated dispute brought back a void

- **Found by** a model tester, as rulings3-repeated-dispute-brings-back-a-void.
- **How it showed.** The trustees took a void back by name. The same `rule --accept` put it back, and an honest buyer lost its block.
- **Cause.** Disputes saw only the file, and all that a run added counted as named by the trustees.
- **Did a fix cause it?** No, but it is a hole in the fix that brought `--take-back`.
- **Fix.** Disputes heed the ledger of what was taken back, and are shown as overruled. That goes for a whole theft too. See [the design](../rulings-as-decided.md).
- **Test.** e2e/rulings `TestARecoveryCertifiesJustWhatPeopleDecided`, `TestASideFileLetsNoDisputeMoveAStartBack`.
