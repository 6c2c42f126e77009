# After a kill, `recover` never finished if the mirrors were slow to open

**Found by** a model tester of release 0.18.0, as `ops2-rerun-never-waits-for-slow-mirrors`. 0.17.0 did not have it.

**How it showed.** A run was killed with documents still to check, its directory did not keep the whole log, and each mirror took 4 s to answer. Every further run exited 1, said that no copy held entry 0, and named no mirror.

**Cause.** So that a frozen node costs little, 0.18.0 gave sources 3 s, and more only if the others could not prove the head. But the seed proves it by hashes, without the entries.

**Fix.** The reading decides. If it lacks an entry, the sources are opened again with full patience. If it still does, the error names those that were not read.

**Test.** `TestAFurtherRunWaitsForSlowMirrorsThatAloneHaveTheEntries`, seen failing.
