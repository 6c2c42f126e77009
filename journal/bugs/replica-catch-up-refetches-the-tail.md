# A replica that was two entries behind fetched the whole tail again

**Found by** a model acting as tester of the replica.

**How it showed.** With 68 MB in the tail and a link of 20 Mbit/s, it read 812 MB and made no progress.

**Cause.** `CatchUp` read the last chunk from its start, and each request had a fixed 15 s.

**Fix.** It takes the entries that it holds from its own disk. Only if the root is then wrong does it fetch them, to learn which side is at fault.
The limit doubles after a catch-up that ran out of it. The entries of a try that fails are still not kept.

**Test.** `TestCatchUpFetchesOnlyWhatTheLogLacks`.
