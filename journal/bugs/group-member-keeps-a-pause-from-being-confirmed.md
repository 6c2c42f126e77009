# Any member could keep a pause or hold from being confirmed

**Found by** a model acting as tester of [groups](late-hold-ends-a-route.md), which caused it. No release has it.

**How it showed.** A member kept sending an edit and a badly signed transfer as a group. `operator pause` then exited 1, and said that a covered change might still be saved. The pause was in force.

**Cause.** A change that is already decided does not get its group refused, and the confirmation waited for every change of every cleared group, however late it came.

**Fix.** It waits only for the groups that were cleared when it began. A later one has met the hold. So that this is true of a change that was admitted earlier and then loses its place, that one now meets the hold too.

**Test.** `TestAGroupThatComesAfterAPauseDoesNotDelayIt`, seen failing. No test shows the lost place.
