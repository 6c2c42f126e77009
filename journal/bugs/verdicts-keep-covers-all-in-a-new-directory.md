# In a new directory, `keep` certified a theft that no audit had listed

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** The theft was logged after the audit, and `recover --irregular keep` got another `--dir`. It exited 0.

**Cause.** `WasShown` passed every change where there were no findings.

**Fix.** That exception is deleted. The run lists the changes and is refused, before its fence.

**Test.** `TestKeepCoversNoChangeThatTheLastListLeftOutOrNobodyRead`, in the scene "the directory is new", seen failing.

**Cost.** A script that keeps irregular changes in a new directory must audit there first, as the manual has always said, or run twice.
