# Replicas that were restored during an upkeep never asked its old mirrors

**Found by** a model acting as tester of disks and restores.

**How it showed.** Every replica's disk was lost after the witnesses took the record of an upkeep to new mirrors, and before those were fed. Reads and writes stayed stopped, though the old mirrors had everything.

**Cause.** As soon as a survey showed the new epoch, only its mirrors were asked for checkpoints and entries.

**Fix.** `sourceMirrors` adds the mirrors of each earlier epoch, back to that of the replica's own saved checkpoint. What they give proves itself. They count for no quorum.

**Test.** `TestRestoredReplicaAsksTheMirrorThatAnUnopenedUpkeepDrops`.

**Cost.** A replica that is an epoch behind may ask some mirrors that are gone.
