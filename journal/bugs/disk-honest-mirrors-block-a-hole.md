# Honest mirrors that had lost a tile kept the trustees from giving it up

**Found by** a model acting as tester of disks.

**How it showed.** One block was damaged at every node. The fenced registry was refused at every run, since the mirrors "were not read".

**Cause.** A node answered alike for a tile that it had lost and one that it could not read just then.

**Fix.** The node says which, in the body of its 503. A lost tile counts as read, as it does in a directory. Any other failure in the same read, and any error of the node's own disk, still leaves it unread.

**Rejected.** To let a ruling outweigh a source that failed in the range that it names. A proxy's 503 would then lose saved entries.

**Test.** `TestWhatAnHonestNodeHasLostCanBeGivenUp`, seen failing.

**Cost.** A mirror of 0.11.0 must still be upgraded, or skipped and its disk given.
