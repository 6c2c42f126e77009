# A side file let a dispute move a start back

- **Found by** a model tester, as rulings3-side-rule-lets-a-dispute-move-a-start-back.
- **How it showed.** After `rule --stolen` on another file, a repeated dispute moved back the start that the trustees had postponed, and an honest sale fell.
- **Cause.** Any amended file replaced the noted start, with its mark.
- **Did a fix cause it?** No, but it is a hole in the fix that noted starts.
- **Fix.** A postponement is an entry in the ledger of what was taken back, which no file changes. See [the design](../rulings-as-decided.md).
- **Test.** e2e/rulings `TestASideFileLetsNoDisputeMoveAStartBack`, and the seeded test.
