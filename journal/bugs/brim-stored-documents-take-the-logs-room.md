# With no mirrors, nearly full replicas stay out of Raft after an erasure and a restart

**Found by** a model acting as tester of [the fix that keeps a Raft log's documents](snap-blanking-drops-the-last-copy-of-a-document.md), whose entry has the runs. That fix made it more likely.

**How it shows.** Two followers of three restart with little room, and writes stop until room is made. Nothing is lost.

**Cause.** Each stores the documents of its Raft log before it rewrites that log without the erased data. They take the room that the rewrite needs.

**No fix was tried.** In the other order, a crash between the two could lose a saved document, which is worse.

**Ended** in 0.15.0, when [a registry with no mirrors stopped taking changes](../old-ways.md).
