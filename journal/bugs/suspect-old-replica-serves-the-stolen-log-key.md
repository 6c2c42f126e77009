# An old replica that had heard of the recovery served documents to the stolen log key

**Found by** a model acting as tester (`suspect-old-replica-serves-the-stolen-log-key`).

**How it showed.** 20 s after the recovery, `backup` with the old log key copied a member's document from it.

**Cause.** Only operators' keys were judged by the newest records. The log's, the mirrors' and the trustees' went by the replica's own checkpoint. `/v1/document` went by its old state, so a stolen registrar's or member's key read there too.

**Fix.** Every key goes by the [newest chain](../whose-keys-count.md). Once a recovery is known, `/v1/document` is refused, since only the recovered state knows the contacts. A replica that has heard from nobody since its start serves no document.

**Test.** `TestNoRetiredKeyCountsAtAReplica`.

**Cost.** Members get no documents between a recovery's record and the first new replica. An old replica hears of the record up to 10 s late. The old peers' keys still reach its Raft log, so it must still be taken off the network.
