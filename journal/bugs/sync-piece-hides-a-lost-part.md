# Another record's piece hid a lost part from a sync

**Found by** a model acting as tester of the fixes to the clients.

**How it showed.** A row named a record with a gap, and a piece of a wider record had the row's range. The sync restored nothing, and exited 0.

**Cause.** It looked for gaps among all the pieces that the row lists, whichever record they were of.

**Fix.** Only the named record's pieces count. The row still lists the other piece too, and writes its fields there, as it does when the named record is whole.
Otherwise `--prune` would delete a piece whose range is in the file.

**Test.** `TestAnotherRecordsPieceDoesNotHideALostPart`.
