# A start that is postponed in two edits lets a repeated dispute void the spared sale

- **Found by** a model tester. It breaks R19.
- **How it showed.** An accepted dispute had a theft from X, and disowned the real sale X. The trustees moved `"from"` past X. The audit offered a `--take-back`, and failed since X was still under `"disowned"`. They gave the flag, and then took X out, as the error said. The same `rule --accept` then voided X by name. It exited 6, but its only `OVERRULED` was of the start, and `recover` undid the honest sale (2 of 2). With both edits made before the flag, the sale stands.
- **Cause.** The take-back is noted though its ruling is then refused. `TakenBack.With` drops the retraction of X, since that file still disowns it, and a later deletion from `"disowned"` is no loss.
- **Did a fix cause it?** No, but it is a hole in the ledger (cd314fdb).
- **Fix.** A note in `"disowned"` is not a void. `With` keeps the retraction of each disowned entry that the new start has passed, whether or not the file still lists it.
- **Test.** e2e/rulings `TestNoDisputeVoidsWhatWasTakenOutOfDisownedInASecondEdit`.
