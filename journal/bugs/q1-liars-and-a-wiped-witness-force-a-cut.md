# Liars and a wiped witness could get a new tree cosigned in an outdated epoch

**Found by** a model that attacked 0.15.0. It was a known issue since.

**How it showed.** A witness with no floor took any first checkpoint. With nine liars, that tree became the floor of each witness that restarted. After fifteen restarts it had a quorum, and a recovery had to cut the log.

**Cause.** The witness could not tell that checkpoint from the epoch's opening. We had looked only at the floor, where asking for more holders would strand a wiped witness.

**Fix.** It can tell. After a founding, an opening is the record and one seal, so nothing longer is taken. That bound was our first fix for every epoch, but a founding's import has any size, and such a registry could no longer start. So there the witness takes a first checkpoint only if no witness in its survey held another. A survey hears a quorum, and so an honest signer of any saved round, unless ten have lied or lost their disks and all the others that it hears have never signed. Those would be a quorum by themselves.

**Test.** `TestLiarsAndAWipedWitnessGetNoNewTreeCosignedInAnOutdatedEpoch`, which replaces the known issue's. One older test opened an epoch with ten entries, and now does with two.

**Cost.** A witness that missed an outdated epoch's opening catches up only at its next start, as one that missed any other round does.
