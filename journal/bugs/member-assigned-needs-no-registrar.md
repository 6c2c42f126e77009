# The manual said that `status=ASSIGNED` needs the registrar

**Found by** a model acting as tester of the members' commands.

**How it showed.** One edit key saved it.

**Cause.** The page was wrong. Every IPv6 assignment has that status. The page also lacked ARIN's two.

**Fix.** The page has the list that the leader uses.

**Test.** `TestTheManualListsTheStatusesThatNeedTheRegistrar`.

**Cost.** None.
