# After an unknown outcome, `route providers` and `route reverse` ignored a changed list

**Found by** a model acting as tester of clients' recorded histories.

**How it showed.** The command was run again with a changed `@FILE`. It published the old list, and exited 0.

**Cause.** Only the commands for AS sets compared the list with the earlier change. An error in the file also counted as an effect of that change.

**Fix.** Both commands compare their values with the earlier change's. A list that is missing, empty or malformed fails, and names the pending change.

**Test.** `TestARerunWithAnotherListIsANewChange`.

**Cost.** None.
