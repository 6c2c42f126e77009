# A round that only a live replica serves can be given up with no word of that replica (open)

**Found by** a model that fixed [a slow replica's lost round](slow-replica-costs-a-saved-round.md), by reading. Go tests show it; it was not run on separate processes.

**How it shows.** No source has a witnessed round. A replica has it, and fails or is too slow when `recover` asks. The refusal offers to give the round up, and does not name that replica as unread. `trustee check` passes the record, even if the replica serves the round by then. The record does name the branch that it gives up. The round was saved only if the copies of both mirrors that took it are gone or skipped.

**Cause.** Replicas are not sources, since the intruder may run them and a dead one must not hold up a ruling. A check asks them only if it lacks the record's own head, or entries of it.

**No fix was attempted**, for want of time, and none is shown to be impossible.

**What helps.** Give each replica's disk or URL as a `--source`, to `recover` and to the check.

**Test.** `TestKnownIssueARefusalDoesNotNameAnUnreadReplica` and `TestKnownIssueACheckDoesNotAskTheReplicasForARoundThatIsGivenUp` are expected to fail. In the first the replica fails at once, which stands for one that is too slow twice.
