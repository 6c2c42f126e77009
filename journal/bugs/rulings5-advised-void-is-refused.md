# `recover` refuses the void that the audit advised

- **Found by** a model tester. It delays a recovery by one run.
- **How it showed.** The trustees moved `"from"` past the disowned sale X, and gave the `--take-back` for the start. The audit failed: "move that from "disowned" to "void", or take it out". They moved it to `"void"`. `recover` refused, for "the taking back of the void of entry X", which nobody had named or meant (2 of 2). It offers `--take-back no-void:X`.
- **Cause.** `TakenBack.With` retracts the void of X while the file still disowns it, before the trustees have chosen.
- **Did a fix cause it?** Yes, b0e9f35e. Before it, `recover` exits 0 with X voided.
- **Fix.** The void of a disowned entry is retracted when the entry leaves `"disowned"` for neither `"void"` nor `"except"`, and not when its start moves.
- **Test.** e2e/rulings `TestMovingADisownedSaleToVoidIsAccepted`.
