# A sync sends a row that crosses a record shared with another holder

**Found by** a model acting as tester of the fixes to `record sync`.

**How it showed.** One run of a record lay in two holders' numbers, and a row contained only the seller's part. The sync saved the other rows, had that one refused, and exited 2. It should have sent nothing.
Release 0.4.0 does the same.

**Cause.** The client reads pieces cut to the holder's numbers, so it judges a shorter run than the leader does.

**Fix.** Each proven piece carries its whole extent. The check uses that, less what the plan prunes.

**Test.** `TestRowAcrossASharedRecordStopsTheSync`.
