# New witnesses that had an upkeep's record already were never given the pause

**Found by** a model acting as tester of the operator's tools, by reading. The model that fixed it reproduced it in a test.

**How it showed.** The new witnesses knew the record before it was logged. The epoch opened, and the replica lost its disk before that epoch's list reached them. With the old witnesses gone, a paused sale was saved.

**Cause.** A witness took only a list of its newest epoch, and the leader counted that refusal as stored, since the upkeep could not have gone on otherwise.

**Fix.** After an upkeep, a witness takes the previous epoch's list until it votes or cosigns in the new one. Any list of the new epoch still outranks it.

**Test.** `TestNewWitnessesThatHaveTheRecordAlreadyKeepThePause`.

**Cost.** A retired log key can sign a list for a moment longer.

## Witnesses of 0.12.0 or earlier

They still refuse, and are still counted, so the same scene lost the pause. Not counting them would leave a fenced registry waiting for their upgrade. Offering them a list of the next epoch would outrank an edit that the closed epoch confirms later.

So the new epoch's first round waits until its witnesses show the list, or have stored it (`Keeper.Carry`). Until that round, a leader that lost its disk asks the old witnesses. That costs an upkeep one round trip, two if there are holds, and a few more with such witnesses. The test is `TestAnEpochOpensOnlyOnceItsWitnessesKeepThePause`, which feigns their refusal.
