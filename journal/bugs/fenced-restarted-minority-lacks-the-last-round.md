# Replicas that restarted with no leader did not serve a fenced epoch's last round

**Found** by a model acting as tester of 5012be73. 0.12.0 has it too.

**How it showed.** As in [the earlier find](ledger-watch-ends-lookups-in-a-fence.md), but all replicas crashed after the fence, and
only two came back. After a `watch`, every lookup failed.

**Cause.** `lastRound` looked only in the line. After a start, only the archive has the open rounds until a leader is elected.

**Fix.** It also takes a round of the archive, once a trial replay has passed. A seed may have brought an intruder's round, which
must not stop the replica. That guard has no test.

**Cost.** Such a round is replayed twice.

**Test.** `TestAReplicaThatRestartsAloneServesAFencedEpochsLastRound`.
