# An audit by 0.6.0 turned `left` seals into lost ones

**Found by** a model acting as tester of the further fixes to seals. It takes both releases in one directory.

**How it showed.** After 0.6.0 had run there, `--scan` said that the seals which were left could not be checked, and missed a false one.

**Cause.** 0.6.0 trusted the file of seals, and wrote it back without `left`.

**Fix.** A file with `left` or `too_costly` has version 3, so 0.6.0 checks afresh. This release reads 2 and 3.

**Test.** `TestSealsThatWerePassedOverAreSavedInAVersionThatOldReleasesDistrust` in `internal/audit`, which checks only the version that is chosen.
