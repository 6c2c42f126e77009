# After a short outage at the peak, a distant replica never settles again

**Found by** a model tester of release 0.17.0, as `limits-far-replica-never-catches-up`.

**How it showed.** A replica is 300 ms away on 20 Mbit/s, of which 2,000 changes a second take 4. Its link fails for 20 s. From 45 to 85 s later it still filled the link, and answered 14 to 18 of 40 lookups, in three runs.

**Cause.** After an outage Raft probes that replica, and sent the same entries, up to 1 MiB, for each heartbeat's reply. The outbox queued every copy, and began the probing anew when it was full.
Counting the bytes of each connection then showed four more copies of the backlog:

- An acknowledgement from before the outage had all of it queued behind an append that the replica refused, and then sent again.
- The replica fetched tiles while its leader sent the same entries.
- While it had no leader, it took the backlog for a lost round, and asked every mirror and peer for it at once.
- It sampled its other links anew for each frame that took over half a second.

The finder's guess that each catch-up fetched the whole last chunk again was wrong.

**Fix.** A repeated probe goes without entries. Heartbeats give way to a backlog, and appends that would be refused leave the outbox. The replica's own catch-up gives way to a leader that it has just found or that is sending,
a long gap is not sought as a lost round, and one sample serves for 15 s. [One way](../one-way.md) has the figures, and what still crosses twice.

**Test.** `TestAFarReplicaIsSentTheSameEntriesOnceWhateverTheHeartbeats`, `TestHeartbeatsBehindABacklogDoNotHaveItSentAgain`, `TestAppendsThatWouldBeRefusedLeaveTheOutbox`, `TestACatchUpGivesWayToALeaderThatIsFound`,
`TestOneSampleServesTheFramesOfABacklog`, `TestAFarArchiveCatchesUp`. The lost round was checked only on real processes.
