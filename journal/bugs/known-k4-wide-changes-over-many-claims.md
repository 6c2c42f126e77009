# Judging n wide changes over n forged transfers took n × n steps

**Found by** a model reviewing the replay, by reading. A model fixing known issues reproduced it in a Go test.

**How it showed.** Over 4,096 forged transfers of one address each, 400 sales of the whole range allocated 250 MiB more than narrow ones.

**Cause.** The judge listed every claim under a change, only to keep the lowest 64 and to see whether they left a gap.

**Fix.** A holder's claims are in a tree whose large subtrees remember just those two things. No verdict changes. Stopping at the
first gap would not do, since an intruder can forge adjacent transfers.

**What is left.** A valid change across n scattered holdings gets a verdict with n skipped ranges, so n such changes make n × n:
`TestKnownIssueVerdictsOverScatteredHoldingsGrowAsTheSquare`. Those ranges are in the certified quarantine, and later recoveries
and claims go by them, so no fix keeps verdicts identical. A cap needs new rules, and was not tried. A ruling that voids the changes avoids it.

**Test.** `TestAWideChangeCostsNoMoreOverMoreForgedTransfers`, `TestClaimsAgreeWithOneIndexForEachNumber`.
