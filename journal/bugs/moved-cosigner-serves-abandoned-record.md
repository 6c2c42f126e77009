# A cosigner that left its record went on serving it

**Found by** a model acting as tester of the fixes to recovery. The fix for `known-k17-two-records-stick-the-registry` caused it, and it was never released.

**How it showed.** `/epochs` gave the abandoned record and then the next, which is no chain. With the founding trust file, `audit` found no quorum.

**Cause.** The records' files were cached by epoch.

**Fix.** They are cached by digest.

**Test.** `TestACosignerThatLeftItsRecordServesTheOneThatItTook` in `internal/recovery`. Its first version only counted the records, and passed without the fix.
