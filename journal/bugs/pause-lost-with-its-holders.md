# A pause was lost when three replicas failed

**Found by** a model that read the manual of 0.7.0, which admitted it in a page on consensus and listed it nowhere else.

**How it shows.** Three of five replicas commit a pause while the other two are down. Two of the three then go down, the third loses its disk, and the other two return.
Those three go on without the pause, and the holders give way when they come back. Transfers are admitted again. `status` no longer shows the pause.

A second way needs a leap of the term that 10 witnesses never heard of. The next leap can land below it, and the absent two's log then wins over a pause that was made meanwhile.

**Cause.** Three replicas may go on if the witnesses have seen nothing that they lack. That protects every round, and the witnesses never see a pause or a replacement.

**Fix.** A quorum of witnesses stores the pause before the operator is answered, and a new leader hears them before it admits a change. That closes both ways.
[holds](../holds.md) has the design, and says why it does not help a replacement.

| Considered | Why not |
|---|---|
| Wait for the absent two | Two dead replicas and one restart would stop all writes, which the promises forbid. No replica can tell a restart from an old disk. |
| Announce a leap to the witnesses before it is used | It closes only the second way, and a replica could not join without the log key. |
| Leap by the clock | The same, and it orders two leaps only as well as the clocks agree. |
| Have a quorum of witnesses store a count of such commands before the operator is answered | This is the missing fact, but with the holders gone the three know only that they lack something. They must then refuse transfers until an operator speaks, or the witnesses must store the command itself. The second is the fix. |

**Test.** `TestPauseOutlastsTheThreeReplicasThatHeldIt` and `TestResumedPauseDoesNotComeBackWithOldReplicas` in `internal/replica`.
A replacement was [fixed later](suspect-q06-replaced-key-comes-back.md): `TestReplacementOutlastsTheThreeReplicasThatHeldIt`.
