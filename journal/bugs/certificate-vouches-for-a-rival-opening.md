# After a `rival-opening` ruling, `verify` says that every saved update is in the head

**Found by** a model acting as tester of the fixes to recovery, as a lead.

**How it showed.** The trustees gave up the head of another record, whose opening may have saved it. `verify` listed that branch, but also said "So every update saved in that epoch is in the head."

**Cause.** The claim rested on the answers to the fence alone. Those speak only of checkpoints under the fenced record.

**Fix.** The claim is not made if the record gives up a branch that is no longer than the fenced record's head. Every such rival head is, and no checkpoint of the fenced epoch is.

**Test.** `TestARulingGetsPastTwoOpeningsOnHeadsOfOneSize`.
