# A mirror that ignores the fence makes every record fail `trustee check`

**Found by** a model acting as tester of the fixes to lost entries.

**How it shows.** mirror0 holds a round that no witness saw. It gives 404 to the fence, answers all else, and treats all callers alike. The witnesses signed one checkpoint of 3,700 entries that nobody holds. `recover` drafts the witnessed head. `trustee check` calls it WRONG: "run recover again with the same sources". Doing so, also with mirror0 as a --source, drops the draft and makes the same one. `--skip-mirror` does not help, and the check has no such flag. Also with 40 witnesses. A control run (3,000 entries) and release 0.6.0 pass.

**Cause.** `ExamineRecord` and `HeldAgain` go by `withAnswers(askLive)`, so the unfenced mirror's live word counts in `StopsShort`, where `mayHaveForgotten` makes one mirror enough. The draft goes only by answers to the fence, so can never keep that round.

**How bad.** Writes stay stopped for as long as the liar likes, unless the trustees sign against a WRONG or block that mirror in their own networks. A liar could also serve the round only to trustees (not run).

**Fix.** `mayHaveForgotten` is taken back, so one mirror's word alone puts no round first. That reopens [an older bug](many-checkpoints-push-out-a-saved-sale.md).

**Test.** `TestOneMirrorAndALongBranchForceNoUnwitnessedRound` in `internal/audit/head`.

The check still goes by live answers, and the draft by answers to the fence.
