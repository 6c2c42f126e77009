# The search for revived forgeries could run a recovery out of memory (partly open)

**Found by** a model acting as tester of [the fix for revived forgeries](ruling-revives-a-proven-forgery.md), which brought it in.

**How it showed.** After the fence, 20,000 wide sales by a key that a stolen key had added took `recover` past 4 GiB.

**Cause.** When the replay without the ruling passed its limits, a second one with some changes still voided took its place. That had no limits. It could also miss a forgery that lacked only numbers, and only warned.

**Fix.** The second replay is gone. One pass over the log lists each change that stands after a change of one of its parties fell (`internal/audit/revived_untried.go`). Any forgery that the ruling revives is among those, or rests on one ([which was not enough](untried-list-misses-a-revived-change.md)).
Each needs a decision. `revive_untried` gives one for all, so that a long list cannot block a recovery. It has no effect if the replay finishes.

Keeping more classes of change voided in the second replay was tried first, and does not bound it: wide changes that stand under the ruling can cut across holdings that only a revived forgery joined.

**Cost.** Only when the replay is given up: the log is read once more from the ruling's first entry, on one core. A voided forgery that the ruling would have made valid is then not marked as proven.

**A second attempt** built the replay that [judges only authority](../counted-allowance.md#when-it-is-given-up). A forgery that lacked authority, or was withdrawn, is now proven, and `revive_untried` does not cover it.
Changes to holders are no longer listed untried, junk in a holder's name adds nothing, and a change to numbers is listed only where a fallen one touched them or its record.

**What remains.** Those last may be honest. Telling them apart takes the very verdicts whose size [grows as the square](known-k4-wide-changes-over-many-claims.md).
Leaving out only the wide changes, and replaying the rest exactly, lost on paper: which to leave out must not depend on the shards, and a limit for each change would catch honest ones.
A voided flood of about a million changes to holders still brings back the longer list.

**A third attempt** lifted the limit on reads, as was done for [the check of seals](honest-sales-hide-a-false-seal.md) ("Try a replay without the ruling that only memory bounds", reverted).
On real processes it cleared an honest record after 600 voided sales across 1,000 holdings, which is listed now. After 2,000 across 4,000 the count of bytes ended it, and the record was listed all the same.
That count cannot grow with the machine, since trustees must agree. And nothing would bound [sales that read much and give few ranges](replay-ruling-does-not-spare-wide-transfers.md), for which a recovery waits after its fence.

**Test.** `TestAnIntruderWhoSlowsTheReplayRevivesNoForgeryUnseen`, `TestAnIntruderWhoSlowsTheReplayCannotBlockARecovery`, `TestAgreeingToUntriedChangesRevivesNoProvenForgery`, `TestASlowedReplayStillProvesAForgeryThatLackedAuthority` and `TestASlowedReplayListsNoChangeThatTheVoidedOnesCannotHaveKeptOut` in `internal/recovery`,
and `TestNoChangeFaresOtherwiseUnlessItIsSettledOrInDoubt` in `internal/replay`. `TestKnownIssueSlowedReplayListsHonestChangesWithTheForgeries` is expected to fail. It had an honest change of name, which is no longer listed, and now has an honest write to the thief's record.

## The waiver: given up

`revive_untried` lets a forgery stand only because the list mixes it with honest changes. The attempt that would have ended that is the third above: e09c0f0d, reverted in 6a539509.

While the list is mixed, no other meaning of the waiver is better. To void the list undoes honest saved changes. To have no waiver lets an intruder block a recovery with a list that nobody can work through, which
`TestAnIntruderWhoSlowsTheReplayCannotBlockARecovery` forbids. So each trustee must give the flag, and can void any listed change first. It is not shown that no exact and cheap replay exists.
