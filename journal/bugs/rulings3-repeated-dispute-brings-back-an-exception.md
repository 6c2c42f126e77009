# A repeated dispute brought back an exception

- **Found by** a model tester, as rulings3-repeated-dispute-brings-back-an-exception.
- **How it showed.** The trustees took an exception back by name. The same `rule --accept` put it back, and the thief kept the block.
- **Cause.** Disputes saw only the file, and all that a run lost counted as named by the trustees.
- **Did a fix cause it?** No, but it is a hole in the fix that brought `--take-back`.
- **Fix.** Disputes heed the ledger of what was taken back, and are shown as overruled. See [the design](../rulings-as-decided.md).
- **Test.** e2e/rulings `TestARecoveryCertifiesJustWhatPeopleDecided`.
