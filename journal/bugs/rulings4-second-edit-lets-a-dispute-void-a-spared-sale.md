# A start that is postponed in two edits lets a repeated dispute void the spared sale

- **Found by** a model tester. It breaks R19.
- **How it showed.** An accepted dispute had a theft from X, and disowned the real sale X. The trustees moved `"from"` past X. The audit offered a `--take-back`, and failed since X was still under `"disowned"`. They gave the flag, and then took X out, as the error said. The same `rule --accept` then voided X by name. It exited 6, but its only `OVERRULED` was of the start, and `recover` undid the honest sale (2 of 2). With both edits made before the flag, the sale stands.
- **Cause.** The take-back is noted though its ruling is then refused. `TakenBack.With` drops the retraction of X, since that file still disowns it, and a later deletion from `"disowned"` is no loss.
- **Did a fix cause it?** No, but it is a hole in the ledger (cd314fdb).
- **Idea for a fix.** Note no ruling that does not fit the log, or retract each entry that leaves `"disowned"` and no longer falls.
- **Test.** e2e/rulings `TestKnownIssueADisputeVoidsWhatWasTakenOutOfDisownedInASecondEdit`.
