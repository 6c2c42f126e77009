# A registrar's key that left while the trustees signed was made anew

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** A quorum's copies were in `signed/`, and every run refused them for naming other keys.

**Cause.** Only a signature on the directory's own record fixed the registrar's keys.

**Fix.** Each registrar's key leaves a `.pub` file, as the others do.

**Test.** `TestARegistrarsKeyThatLeavesWhileTheTrusteesSignIsNotMadeAgain`.
