# After `watch` had shown a sale, a lookup with the same memory showed the old holder

**Found by** a model acting as tester of the clients and readers.

**How it showed.** The program of `watch --exec` looked each sold block up at a follower that trailed by a second. About one answer in four was proven at a checkpoint from before the sale.

**Cause.** The watch verified the mirrors' checkpoints by itself. It read the client's memory, and never wrote it.

**Fix.** Before it reports an event, the watch gives the checkpoint to `Client.Remember`. That proves the seal and the link to the last head from the mirror's tiles, and then takes the path of a replica's head.

**Test.** `TestNoLookupGoesBackBehindAnEvent`.

**Cost.** A few tiles and one synced write for each checkpoint that has an event. A lookup at a server that trails now waits or fails.

**What remains.** The memory holds only sealed heads. If an intruder's round has no seal, or the memory cannot be written, the watch warns and still reports the event: to hold it back would hide a theft.
