# A recovery could not be run again with `--skip-mirror`

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A recovery skipped a mirror, and its roster dropped it. Once a cosigner had the record, the same command failed: "the newest epoch has no mirror named".
While reproducing that, a model found that the flag, added to a recovery that still owed its report on documents, did not keep the mirror from being read.

**Cause.** The name was looked up in the newest epoch, which by then was the recovery's own. And a later run opened all the sources that the first run's findings list.

**Fix.** A mirror of any epoch can be named. The findings' sources are opened without the skipped mirrors, and those are not among the peers from which the new mirrors are fed.
A seed that is already written still lists such a mirror as a last resort. The monitor now counts only skipped mirrors of the present epoch.

**Test.** `TestARecoveryThatSkipsAndDropsAMirrorCanBeRunAgain` in `internal/e2e/upkeep`, and `TestAMirrorThatIsSkippedOnlyInTheNextRunIsNoLongerRead` in `internal/recovery`.
