# A monitor stayed in the old epoch after an upkeep replaced all the witnesses

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The monitor ran on, and raised no alarm for a forgery in the new epoch.

**Cause.** While it followed, it learnt of new epochs only from the witnesses. The replaced ones had the fence and not the record, or were switched off. The mirrors had the record, and were not asked.

**Fix.** Beside the follower, the monitor looks for a later epoch every 5 s, just as an audit does at its start (`internal/audit/follow_epochs.go`). It then audits again.
That takes in the mirrors and the sources, and [the replicas](audit-passes-a-closed-epoch.md) if the mirrors were replaced too. The cost is one small request to each cosigner every 5 s.

**Test.** `TestTheMonitorFollowsAnUpkeepOfAllTheWitnesses` in `internal/e2e/monitor`.
