# A backup that failed deleted the finished backup of another run

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A backup by URL hung on a frozen node. A second run filled the same `--to` and was checked. The first then timed out, and emptied the directory.

**Cause.** `backup.Make` looked once whether `--to` was empty, took no lock, and on any error removed all that was in it.

**Fix.** It locks `--to` before looking, builds in `--to/.unfinished`, moves the files up with the manifest last, and removes only that folder. A second run is refused.
A killed run's folder is cleared by the next. Building next to `--to` and renaming once would be atomic, but fails if `--to` is a mount point or its parent is read-only, and
loses the mode that the operator gave it. `init` likewise removed its unfinished seed before locking it, and locks first. Locking its whole `--dir` lost: the drill holds that lock.

**Test.** `TestAFailingBackupDeletesNoFinishedOne`, `TestAKilledBackupIsNotInTheWayOfTheNext`, `TestASecondRunLeavesTheUnfinishedSeedOfTheFirstAlone`.
