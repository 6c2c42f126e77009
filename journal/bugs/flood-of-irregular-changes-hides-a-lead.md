# A flood of irregular changes hid the thief from the leads

**Found by** a model that read the leads after the fix of `verdict-flood-hides-every-lead`.

**How it showed.** In a test with the list capped at two, an unapproved sale after three other irregular changes was not listed, and its buyer was no suspect. The leads said that they were incomplete.

**Cause.** They went by the findings' list, which has at most 262,144 irregular changes.

**Fix.** The findings also keep the first unlisted one that is a lead, and each holder that gained by one. The state bounds their number.

**Test.** `TestAFloodOfIrregularChangesKeepsWhoGainedByTheUnlistedOnes`, and `TestAnIrregularSaleThatAFloodKeepsOffTheListIsFollowed`, which fails without the fix.

**Cost.** After a flood, one more pass over the irregular changes, and an identity in the findings for each gainer.
