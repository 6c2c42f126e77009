# A dispute that dated a theft back left a sale standing, with no caution

**Found by** a model acting as tester of [an earlier fix](seed-earlier-start-voids-a-confirmed-sale.md). It was a regression of that, and in no release.

**How it showed.** A dispute confirmed a sale before its theft. A corrected one had the key stolen from that very sale. `rule` said that it would undo what the key had signed from there on, and the sale stood.

**Cause.** No dispute takes an exception back, so `rule` warns of each that a dispute does not confirm. That warning left out those under `genuine`, which were about to become exceptions.

**Fix.** It covers both.

**Test.** `TestADisputeThatDatesATheftBackTellsOfWhatAnEarlierOneStillConfirms`, seen failing.
