# With a majority down, the other replicas never took the mirrors' checkpoint

**Found by** a model acting as tester of the recorded history.

**How it showed.** Two replicas missed a saved change, and the other three died. Every client that had seen the change could read nothing.

**Cause.** `keepUp` asked the mirrors only while Raft's role was "joining", and only if a quorum of witnesses answered.

**Fix.** Any replica that has had no checkpoint for 4 s, and whose peers show no newer one, asks the mirrors. It asks the witnesses for a missed
upkeep only every 10 s, to spare them in an overload.

**Test.** `TestReplicaThatReachesNoPeerCatchesUpFromTheMirror` in `internal/replica`.
