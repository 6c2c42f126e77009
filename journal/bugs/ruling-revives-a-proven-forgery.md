# A ruling made a proven forgery valid, and the recovery certified it

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A holder's key removed a second key, and an intruder logged a change that the removed key signed. The trustees ruled the first key stolen from before the removal.
That voided the removal, so the forgery was valid. `explain --rule`, `recover` and `trustee check` said nothing. A withdrawn offer came back the same way.

**Cause.** Verdicts are a function of the log and the rulings, and nothing compared those under a ruling with those without it.

**Fix.** The rules stay as they are, so old certificates verify. An audit under a ruling replays without it too, and lists each forgery that takes effect (`internal/audit/revived.go`).
A recovery is refused until the ruling voids it or names it under `revive`. The record has no line for that, so each trustee agrees with `trustee check --revive`.
At first only unauthorized changes and some dependent ones counted. [A twin](ops-superseded-twin-outlives-a-void.md) and [a decoy](ops-decoy-hides-a-revived-forgery.md) got past that, so now all do.
A forgery that is then voided is marked as proven from the same replay, or it would pass for an honest change.

Voiding them all unasked was considered and dropped. If a thief's valid sale is kept out of the served state, the holder's later edits are unauthorized in the log, and the ruling is meant to bring those back.

**Cost.** One more replay, without signature checks, in each audit, check and run of `recover` under a ruling. It is short after a monitor's progress. The last seal is compared from the same replay.

**What remains.** An intruder can make that replay slow, so it has the last seal's time limit. [What takes its place then](ops-revival-replay-blocks-recovery.md) lists honest changes too.

**Test.** `TestARulingRevivesNoForgeryUnseen`, `TestEachTrusteeMustAgreeToARevival` and `TestAnIntruderWhoSlowsTheReplayRevivesNoForgeryUnseen` in `internal/recovery`, and `TestEveryToolShowsAForgeryThatARulingRevives` in `internal/e2e/sitting`.
