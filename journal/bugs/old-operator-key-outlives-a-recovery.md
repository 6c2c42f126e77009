# The old operator's key still read personal data after a recovery

**Found by** a model that reviewed 0.7.0.

**How it showed.** Mirrors ran with `--operator`, as the manual shows. After a recovery and a new enrolment, the old key got the new member's data from all three. The old log key got 403.

**Cause.** The list came from flags, whatever the epoch. The manual left its change to a restart by hand, which the steps that `recover` prints did not mention.

**Fix.** Each key belongs to an epoch, and counts until the next recovery, at mirrors and replicas. No other node takes one. `KEY@EPOCH` needs no memory, and `recover` prints that form.
For a bare key the node notes the epoch at first sight, and never forgets a key, so leaving one out for a start does not make it new.

A bare key on an empty disk has no date. The trust file's epoch was tried on paper and fails: the same flags with a refreshed trust file bring the old key back. So a mirror takes such a key for the
founding's, which also ends the leak in registries that 0.7.0 recovered. A replica cannot do that, since 0.7.0 printed bare keys for the replicas of a recovery. It gets nothing of the new epoch
unless somebody gives it the seed or the new log key, so it takes the key for one of that time. Somebody who gives it the old key then keeps that key alive there.

A second model found that the drill's `replace` did just that. The missing fact is which keys were made for the recovery, and `recover` knows it, so a record of version 2 now names them.
A node with no memory takes any other bare key for the founding's. The names give no powers: a node still needs the flag, and `KEY@EPOCH` adds an operator without the trustees.

| Considered | Why not |
|---|---|
| The record names the keys that it retires | Only the old nodes' flags list those, and the intruder has those nodes. A key that is missed would pass. |
| Every bare key is the founding's, with no file | The manual of 0.7.0 has a mirror restarted with a new bare key, which is safe where the mirror remembers the old ones. |
| A recovery with no named operator refuses every bare key | Scripts that bring their own keys would lose their operator in the middle of an incident. There a new replica still believes its flags. |

The same check found that a mistyped later epoch was not reported, and stayed noted once the flag was mended, so that the next recovery brought the key to life.

**Tests.** `TestNewNodesRefuseTheOldBareOperatorKey`, `TestRecordTellsANewNodeWhichBareKeyIsNew`, `TestMistypedEpochIsReportedAndNotRemembered`, `TestOperatorsKeyReadsNothingAfterARecovery`, `TestReplicaThatARecoveryLeftBehindDropsItsOperators`, `TestRetiredKeyDoesNotPassForANewOne`.
