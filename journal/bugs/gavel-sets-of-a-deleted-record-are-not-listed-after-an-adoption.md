# The sets of a deleted record were not listed after an adoption

**Found by** a model acting as tester of the fixes to rulings and audits. Release 0.12.0 has it.

**How it showed.** A set came back unlisted, if a thief had deleted its AS number's record before version 7 was adopted.

**Cause.** That deletion is an edit that blanks fields, and names no set.

**Fix.** Blanking a set's own field counts as ending it.

**Test.** `TestASetThatARecordsDeletionEndedBeforeAnAdoptionIsListed`, seen failing.
