# Past a million absent documents, an audit counted an erased one as missing

**Found by** a model, by reading, while it fixed other bugs of documents.

**How it showed.** Only in a unit test. Behind 1,048,576 missing documents, one that was erased after the audit's head still counted as missing.

**Cause.** Past that many, the check keeps only counts. So it sought no later erasure of those documents, and could take none out.

**Fix.** It keeps the counts by span, seeks later erasures anywhere in those spans, and checks again each span that has one.

**Test.** `TestALaterErasureIsNotMissingPastWhatACheckRemembers`. It replaces the expected failure, which was seen failing, and which set a private field that no longer suffices.

**Cost.** In that case only, one more reading of a pack for each such span.
