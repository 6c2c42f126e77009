# While writes were stopped, a thawed replica still answered from before its freeze

**Found by** a model acting as tester of the cluster's fixes.

**How it showed.** A replica was frozen, a record was saved, and the mirrors stopped. Thawed, the replica gave RDAP answers without that record until it had caught up.

**Cause.** The [first fix](cluster-thawed-replica-serves-old-answers.md) counted only current peers, and none is current while writes are stopped.

**Fix.** Like a starting replica, a thawed one waits for the newest saved checkpoint that any peer shows.

**Test.** `TestAThawedReplicaAnswersNothingFromBeforeItsFreeze`, in which no peer is current now.

**Cost.** If that peer cannot give its entries, the 503 lasts until another copy does, or the peer is out of reach.
