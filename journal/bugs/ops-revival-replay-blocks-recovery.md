# The search for revived forgeries could run a recovery out of memory (partly open)

**Found by** a model acting as tester of [the fix for revived forgeries](ruling-revives-a-proven-forgery.md), which brought it in.

**How it showed.** After the fence, 20,000 wide sales by a key that a stolen key had added took `recover` past 4 GiB.

**Cause.** When the replay without the ruling passed its limits, a second one with some changes still voided took its place. That had no limits. It could also miss a forgery that lacked only numbers, and only warned.

**Fix.** The second replay is gone. One pass over the log lists each change that stands after a change of one of its parties fell (`internal/audit/revived_untried.go`). Any forgery that the ruling revives is among those, or rests on one ([which was not enough](untried-list-misses-a-revived-change.md)).
Each needs a decision. `revive_untried` gives one for all, so that a long list cannot block a recovery. It has no effect if the replay finishes.

Keeping more classes of change voided in the second replay was tried first, and does not bound it: wide changes that stand under the ruling can cut across holdings that only a revived forgery joined.

**Cost.** Only when the replay is given up: the log is read once more from the ruling's first entry, on one core. A voided forgery that the ruling would have made valid is then not marked as proven.

**What remains.** That list has honest changes too, and an intruder can add any holder's by logging junk in its name. Trustees who then agree to all may let a forgery stand.
Telling them apart takes the very verdicts whose size [grows as the square](last-seal-replay-has-no-memory-bound.md). A replay that judges only authority would settle most, and has not been built.

**Test.** `TestAnIntruderWhoSlowsTheReplayRevivesNoForgeryUnseen`, `TestAnIntruderWhoSlowsTheReplayCannotBlockARecovery` and `TestAgreeingToUntriedChangesRevivesNoProvenForgery` in `internal/recovery`. `TestKnownIssueSlowedReplayListsHonestChangesWithTheForgeries` is expected to fail.
