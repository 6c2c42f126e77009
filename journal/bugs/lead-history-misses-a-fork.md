# `history` took a fork of the same size for a bad proof

**Found by** a model following up earlier testers' leads.

**How it showed.** It said that an entry was not proven, and named no evidence.

**Cause.** Only lookups fetched the replica's own head after a failed proof.

**Fix.** `unproven` does that for lookups, histories and single entries.

**Test.** `TestHistoryDoesNotTakeAForkForABadProof`.
