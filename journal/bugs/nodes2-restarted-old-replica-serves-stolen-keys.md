# An old replica that restarted served stolen keys again

**Found by** a model tester, as `nodes2-restarted-old-replica-serves-stolen-keys`.

**How it showed.** All three old replicas had heard of a recovery, and refused a stolen key. One restarted, and reached its peers but no cosigner. It gave that key a document.

**Cause.** A replica took a peer's word that it was informed, but the peer sent only the records that it had followed, and an old replica never follows a recovery. No fix caused this: it was a gap in f0830f4a and 5587c314.

**Fix.** A peer also sends the later records that it has heard of. The asker verifies and notes them before it counts the answer.

**Test.** `TestAReplicaThatRestartsAmongOnlyItsPeersHearsOfTheirRecovery`, seen failing.

**Cost.** One optional field, `later`, between replicas, and a second digest in the question, so that a record is sent once. A peer of an earlier release sends none.
