# A running witness cosigned as a mirror

**Found by** a model acting as tester of the cosigners.

**How it showed.** After a record listed its key as a mirror's, it cosigned under that name for entries that nobody had.

**Cause.** The role was checked only at the start.

**Fix.** It is checked for each checkpoint, in that checkpoint's epoch.

**Test.** `TestWitnessDoesNotCosignOnceItsKeyIsAMirrors`.
