# On slow disks, replicas that were behind started over before any election could end

**Found by** a model acting as tester of the replicas.

**How it showed.** Three replicas restarted on disks whose syncs took 1 s, one with a longer log. Nothing was saved in 100 s.

**Cause.** The 2 s wait for the longer log ran on while the vote for it was being stored, and each new start voided the election.

**Fix.** The wait counts from the node's last write, and doubles with each failure in a row, up to 16 s.

**Test.** `TestVoterOnASlowDiskDoesNotStartOverBeforeItsVoteIsStored` in `internal/replica/consensus`.
