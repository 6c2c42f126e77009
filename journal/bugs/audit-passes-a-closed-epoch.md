# An audit of a closed epoch exited 0, though the next one held a forgery

**Found by** a model acting as tester of the operator's tools.

**How it showed.** An upkeep replaced all the witnesses and mirrors, which stayed up. With the older trust file, an audit checked the old epoch from the old mirrors, and found all well.

**Cause.** [An earlier fix](audit-stays-in-epoch-of-replaced-witnesses.md) waited for every cosigner once one showed a fence. If all replied and none had a later record, it took the epoch for the newest.
But an upkeep gave its record to none that it dropped. The replicas and the URLs among the sources were never asked for records, and the exit status took no account of the fence.

**Fix.** If the cosigners show a fence and no successor, or no quorum answers, `Learn` asks the replicas and those URLs. `certificate get` and `export` ask the replicas too.
An audit that still ends in a fenced epoch says so, and exits 1 in place of 0: nothing tells a change of epoch in progress from one that it was not shown.
An upkeep now also gives its record to the cosigners that it drops.

**Cost.** A replica that hangs holds such a search for 10 s. A recovery does not search past its own fence.

**Test.** `TestAnAuditWithAnOldTrustFileFindsTheEpochOfNewCosigners` and `TestAnAuditDoesNotPassAFencedEpoch` in `internal/e2e/monitor`.
