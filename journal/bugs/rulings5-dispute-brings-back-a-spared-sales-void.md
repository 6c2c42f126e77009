# A dispute brings back the void of a sale that the trustees spared

- **Found by** a model tester. It breaks the rule of docs/ruling.md, that a dispute never brings back a decision that was taken back.
- **How it showed.** The trustees voided the real sale X, and took that back, so that X stood. The seller's dispute, with a theft from X and `--not-mine X`, was then accepted with exit 0 and no `OVERRULED`. The trustees moved the start past X with `rule --stolen`. That voided X by name, and exited 0. `recover` asked for no `--take-back no-void:X`, and undid the sale (2 of 2). Without `--not-mine X`, the sale stands.
- **Cause.** `Disown` notes X whatever was taken back, and `setStart` turns the note into a void without asking the ledger. The ledger does not tell a void that gave way to a theft from one that was dropped to let X stand.
- **Did a fix cause it?** Yes, b0e9f35e. Before it, the dispute is `OVERRULED` (exit 6), and the later start lets X stand.
- **Fix.** A retracted void has the thefts that stayed beside it. A dispute knows which keys signed X, and notes X only if those thefts took it. Otherwise it is `OVERRULED`.
- **Test.** e2e/rulings `TestNoDisputeBringsBackTheVoidOfASparedSale`.
