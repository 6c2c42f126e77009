# One mirror and the log key force an unwitnessed round into the recovered state

**Found by** a model acting as tester of the fixes to lost entries.

**How it shows.** With the log key, mirror0 alone takes a round with a sale; it need not even lie. The witnesses sign ONE checkpoint of another branch, 3,700 entries long, that nobody holds. They forget nothing, and retain the saved checkpoint and that one, side by side. `recover` has a single choice, which keeps the round of `{witnesses: 0, mirrors: 1}`. Three checks pass, with the UNPROVEN note. Epoch 2 proves that the buyer holds the block. Also with 40 witnesses. The trustees cannot decline: with `--skip-mirror mirror0`, `trustee check` calls the witnessed head WRONG.
A control run (3,000 entries) and release 0.6.0 keep only what was witnessed.

**Cause.** `survey.mayHaveForgotten` (internal/audit/head/giveup.go) counts entries, not checkpoints, and ignores `Retained`, which shows that the witness has not forgotten. `options` then deletes the vouched head, and `StopsShort` enforces that. A real flood of 3,600 checkpoints would do the same, so a claim that rests only on forgetting should probably not remove the shorter choice.

**How bad.** The intruder chooses a tail that no witness or monitor of witnesses ever saw. Its changes still need their holders' signatures (stolen keys, or a signed sale that was never submitted).

**Fix.** `mayHaveForgotten` is taken back, so one mirror's word alone puts no round first. That reopened [an older bug](many-checkpoints-push-out-a-saved-sale.md), which has another fix now.

**Test.** `TestOneMirrorAndALongBranchForceNoUnwitnessedRound` in `internal/audit/head`.
