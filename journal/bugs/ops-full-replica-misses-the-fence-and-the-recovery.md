# A replica with a full disk never heard of a fence or a recovery

**Found by** a model acting as tester (`ops-full-replica-misses-the-fence-and-the-recovery`).

**How it showed.** Its RDAP and WHOIS gave no warning after the fence, and the old operator's key read documents there after the recovery.

**Cause.** On a full disk the Raft session restarts every 2 s and replays the old checkpoint. Each replay counted as a new checkpoint, so the replica never seemed quiet, and asked no cosigner.

**Fix.** Only cosignatures that the replica has not seen before are a sign of life: see [health](../replica-health.md).

**Test.** `TestRestoringTheSameSnapshotIsNoSignOfLife`, and the scenario `replay.txt` of package `health`.
