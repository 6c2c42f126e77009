# `custodian submit` called a claim refused while its first copy was on its way

**Found by** a model acting as tester of members' commands.

**How it showed.** It exited 3, then 2 in an outage, and the claim was then saved. With an output that could not be written, it exited 1 for a saved claim.

**Cause.** Claims and appointments were sent with no note of doubt.

**Fix.** They are noted in the client's memory, by their IDs and also without their stamps, since `holder claim` and `custodian bind` draft afresh. A failure after saving gives status 5.

**Test.** `TestAClaimThatMayBeOnItsWayIsNotCalledRefused`.

**Cost.** The [lists of IDs](member-refused-bundle-is-saved.md) in the memory.
