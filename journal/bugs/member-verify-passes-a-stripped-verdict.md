# `verify` exited 0 for a history whose verdict was taken out

**Found by** a model acting as tester of the members' commands.

**How it showed.** The text said that the entry may have been set aside, and the status was 0.

**Cause.** A history's status ignored its entries' standings.

**Fix.** An unknown standing gives status 3, and an entry that the given certificate undoes gives 4. The script also widens the subject. That is the same as leaving entries out, which no proof can show, and the manual says so.

**Test.** `TestAHistoryWithoutAVerdictIsUndecided`.

**Cost.** None.
