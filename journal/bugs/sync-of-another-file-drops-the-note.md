# A sync of another file forgot a step whose outcome was unknown

**Found by** a model acting as tester of the fixes to the client.

**How it showed.** A mistaken sync was delayed. The holder synced a second file, and then the corrected first one, which "already matched". The mistake then landed.

**Cause.** A run that ended with no step undecided removed all the holder's notes, even if it had overtaken none, or had its steps refused.

**Fix.** A noted step goes only when a saved step outranks it, or when it has lapsed. Notes stay on disk for longer.

**Test.** `TestNoteOutlastsASyncThatDoesNotOvertakeIt`.
