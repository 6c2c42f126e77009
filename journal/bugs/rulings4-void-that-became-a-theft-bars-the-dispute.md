# A void that gave way to a theft bars the holder's own dispute

- **Found by** a model tester. It breaks R19.
- **How it showed.** The trustees voided sale X. They then replaced the void by a theft from X, which takes `--take-back void:X`, though X still falls. The victim's dispute, with that theft and `--not-mine X`, was `OVERRULED` (exit 6): "the trustees took back the undoing". So X was not noted as disowned. `rule --stolen` with a later start then exited 0, saying that it "lets 1 stand again", and `recover` certified the stolen sale (2 of 2). Without the earlier void, X is voided by name. A file that is rewritten with a later start and no `"disowned"` gets the same false `OVERRULED` for an entry that still falls.
- **Cause.** `TakenBack.With` notes a void as retracted unless `Decisions` has it, and that leaves out what falls by a theft.
- **Did a fix cause it?** Yes, the ledger (cd314fdb). On 0.18.0 the dispute is accepted, and X stays undone.
- **Fix.** A retracted void is of the void by name alone. `Disown` still notes an entry that falls with its theft, and `ReversedBy` does not count such a note.
- **Test.** e2e/rulings `TestAVoidThatBecameATheftBarsNoDispute`.
