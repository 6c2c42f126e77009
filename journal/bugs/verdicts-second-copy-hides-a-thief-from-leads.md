# A theft that was logged twice was in no lead

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** An unapproved sale was logged twice, and `explain leads:` named nobody. No release had this bug.

**Cause.** [The doubt `later-copy`](engine-void-takes-the-signed-copy.md) says that voiding is unsafe. The leads read it as innocence.

**Fix.** The leads follow such a change.

**Test.** `TestASecondCopyHidesNoTheftFromTheLeads`.

**Cost.** The buyer in an honest sale is a lead if an intruder logged a stripped copy, as in 0.11.0.
