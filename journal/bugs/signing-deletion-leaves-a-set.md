# `record delete --holding` said that it ends an AS set, and the set stayed

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** An AS number had one set that was made with `add`, and one with `replace`. The deletion was saved, and the first was still served. So it was after `record create --holding --replace`.

**Cause.** [Removing fields by name](suspect-q05-delete-wipes-hidden-routes.md) did not name a set that has only edits, so version 6 moved them aside. No release had this bug.

**Fix.** `routes.Emptying` also names the set of each edit and page.

**Test.** `TestDeletingARecordEndsASetThatHasOnlyEdits`.

**Cost.** None.
