# Hostile replicas can make `trustee check` run out of memory

**Found by** a model acting as tester of the final fixes. 0.6.0 does not have it.

**How it shows.** A right record gives up a branch. The replicas claim 2^40 entries, and serve compressed tiles of huge junk. A check of a log of 10 entries peaked at 1.1 GB with one such replica, and 4.2 GB with five. Under a limit of 2 GiB it died six times in six.

**Cause.** By reading: `givenUpAtReplicas` searches all that the replicas claim, with a limit on time and none on bytes.

**Fix.** That search is gone, and nothing reads a replica that is not given as a `--source`: see [one rule for the head](../one-head-rule.md).

**Test.** `TestNoReplicaIsReadUnbiddenAndNoneHidesAnothersRound` counts a hostile replica's requests.
