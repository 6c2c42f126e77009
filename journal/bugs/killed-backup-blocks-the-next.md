# A backup that was killed as it moved its files blocked the next

**Found by** a model acting as tester of the fixes to mirrors, seeds, backups and erasure.

**How it showed.** The same command then failed with "is not empty", and the directory held no backup.

**Cause.** A finished backup leaves `.unfinished` in several renames, and the next run cleared only `.unfinished`.

**Fix.** The manifest moves last. While it is still in `.unfinished`, the files that it lists are that run's, and are cleared too, also after a rename that fails. With any other file in the directory, nothing is removed.

**Test.** `TestABackupKilledAsItMovesItsFilesIsNotInTheWayOfTheNext`, `TestClearingAKilledBackupDeletesNothingElse`.
