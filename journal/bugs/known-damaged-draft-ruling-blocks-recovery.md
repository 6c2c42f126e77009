# One flipped bit in a draft's ruling blocked a signed recovery

**Found by** a model reproducing known issues.

**How it showed.** Every run asked the operator to mend a file that they never wrote.

**Cause.** A missing file fell back on the record, and a damaged one did not.

**Fix.** The second copy is tried, and then the ruling is taken from the record.

**Test.** `TestADamagedRulingOrProgressDoesNotBlockASignedRecord`.
