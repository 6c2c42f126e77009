# A large document toppled every leader that tried to save it

**Found by** a model acting as tester of the replicas.

**How it showed.** On links of 40 Mbit/s, a change with a 4 MB document was never saved, and there was an election every 1.2 s.

**Cause.** Heartbeats waited behind the entry on one connection, and a follower told Raft nothing until the whole frame was in.

**Fix.** While a frame from its leader is arriving, a follower gives itself a heartbeat at each tick, which commits nothing and confirms no lease. It
tells the leader that it is alive with a refusal that the library ignores as stale.

A second connection for heartbeats was the first idea. It needs a new protocol, and each reply to a heartbeat makes a probing leader send the entry
again. This fix works with leaders of 0.4.0. Followers of 0.4.0 keep the bug.

**Test.** `TestEntryThatIsSlowToArriveTopplesNoLeader` in `internal/replica/consensus`.
