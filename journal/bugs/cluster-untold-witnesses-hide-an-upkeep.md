# Restored replicas believed replaced witnesses, served an old state and lost a confirmed pause

**Found by** a model acting as tester of the fixes to the cluster.

**How it showed.** An upkeep replaced witnesses that were down, and they came back. Replicas from an earlier backup then named a sold block's seller, and saved nothing, although every mirror was up. They confirmed a pause, which was gone once they had found the next epoch.

**Cause.** A replica asked the mirrors for records only if no quorum of witnesses answered. But a quorum that shows a fence may have been replaced.

**Fix.** After a fence every survey asks the mirrors for records, and goes on at the witnesses that those name. That alone still lost a pause that came just before the catch-up. So a new leader of a fenced epoch confirms a pause or hold only once a quorum of mirrors has answered, and no later epoch has shown.

**Tests.** `TestReplacedWitnessesHideNoUpkeepThatAMirrorShows` and `TestPauseIsNotConfirmedInAnEpochWhoseSuccessorHasOpened`, in `internal/replica`.

**Cost.** A survey of a fenced epoch takes one more round trip, or 2 s if the mirrors are silent. Without them, a new leader of that epoch confirms no pause or hold.

**Still open.** If the mirrors too were replaced, were never told and still run, only a newer trust file shows the upkeep.
