# A round that only a live replica serves was given up with no word of that replica

**Found by** a model that fixed [a slow replica's lost round](slow-replica-costs-a-saved-round.md), by reading. Go tests show it; it was not run on separate processes.

**How it showed.** No source has a witnessed round. A replica has it, and fails or is too slow when `recover` asks. The refusal offers to give the round up, and does not name that replica as unread. `trustee check` passes the record, even if the replica serves the round by then. The record does name the branch that it gives up. The round was saved only if the copies of both mirrors that took it are gone or skipped.

**Cause.** Replicas are not sources, since the intruder may run them and a dead one must not hold up a ruling. A check asked them only if it lacked the record's own head, or entries of it.

**Fix.** A refusal names the replicas that it asked and could not read, and still makes its offer. A check asks the replicas for the branches that the record gives up and its sources lack. If they serve one that a quorum of witnesses vouches for, the check fails until the record keeps it, or the trustee agrees with `--give-up SIZE`.

**Why a replica cannot fail a check for good.** Only branches that the record names count, so a replica cannot come up with a new one at each run. A dead replica counts for nothing.

**Cost.** Such a check waits for replicas that hang, for up to 10 seconds. A hostile replica that hides a witnessed round from `recover` and serves it to a trustee makes that trustee run the check again.

**What stays.** [Junk can take much memory](junk-replicas-exhaust-a-check.md), and [one hung replica hides the others](hung-replica-hides-anothers-round.md). A replica that the check cannot read in that time counts as gone, without a word. Replicas are asked only for the branches that the record names: not for a round that no answer ends in, or one in doubt. A replica's disk or URL as a `--source` is waited for, and weighed in full.

**Test.** `TestARefusalNamesAnUnreadReplica` and `TestACheckAsksTheReplicasForARoundThatIsGivenUp`, which were known issues before. In the first the replica fails at once, which stands for one that is too slow twice.
