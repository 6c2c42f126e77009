# Returning replicas acknowledged Raft entries that they never stored

**Found by** a model acting as tester of the replicas.

**How it showed.** Three replicas came back with empty disks and went on alone, with a short Raft log and a leapt term. The other two
returned with good disks, whose snapshots had a higher index. They stayed "catching up" and acknowledged every append, so the leader
committed on its own disk alone. A confirmed pause was lost with that one replica, and their `raft/wal` kept an erased document.

**Cause.** `agreesWithCommitted` compared only entries that the follower still had, and took "cannot compare" for "agrees". It then
sent an acknowledgement of its own making. Snapshots were not checked at all, and the library answers one at or below its commit index with that index.

**Fix.** A follower makes sure once in each term that the leader has its last committed entry, and makes no acknowledgement itself. A leader
searches back from the end of its log and stops at the first shared entry, so an append or snapshot that ends below the commit index,
before any comparison, shows that the logs differ. The follower then drops its Raft log and joins afresh.

The first idea was that terms never fall along a log, so an entry below the snapshot with a higher term is a divergence. That misses a leader that
repeats old entries of a term which the follower may have had, so it was not used. The fix costs nothing in a healthy cluster.

**Test.** `TestFollowerAcknowledgesNothingOfALeaderThatLacksItsCommittedEntries`, `TestFollowerKeepsItsLogWhenItsLeaderSendsOldEntriesAgain` and
`TestNodesWithLongerOldLogsRejoinThoseThatWentOnWithoutThem` in `internal/replica/consensus`. The drill missed it because its Raft logs were seconds old.
Its fault `old-raft-logs` ages them, and `TestReplicasWithLongOldLogsRejoin` fails without the fix.
