# A question to silent cosigners outlasted their outage

**Found by** a model acting as tester of the fixes to consensus. It was a lead from reading.

**How it showed.** In a test, the quorum came back and no change was saved for 20 s.

**Cause.** Time limits double up to 20 s while cosigners are silent. A stalled leader did not look for its quorum while it asked them for a lost
round. `keepUp` asked witnesses, mirrors and peers one after another.

**Fix.** The quorum ends the leader's question. `keepUp` asks the three side by side. A question that its caller cuts short no longer changes the limit.

**Test.** `TestQuorumThatReturnsEndsTheLookForALostRound` in `internal/replica`. The change to `keepUp` has no test of its own.
