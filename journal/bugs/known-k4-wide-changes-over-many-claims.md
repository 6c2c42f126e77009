# Judging n wide changes over n forged transfers took n × n steps

**Found by** a model reviewing the replay, by reading. A model fixing known issues reproduced it in a Go test.

**How it showed.** Over 4,096 forged transfers of one address each, 400 sales of the whole range allocated 250 MiB more than narrow ones.

**Cause.** The judge listed every claim under a change, only to keep the lowest 64 and to see whether they left a gap.

**Fix.** A holder's claims are in a tree whose large subtrees remember just those two things. No verdict changes. Stopping at the
first gap would not do, since an intruder can forge adjacent transfers.

**What is left.** A valid change across n scattered holdings gets a verdict with n skipped ranges, so n such changes make n × n:
`TestKnownIssueVerdictsOverScatteredHoldingsGrowAsTheSquare`. A ruling that voids the changes avoids it. It stays open:

- The ranges are in the quarantine root, so n × n bytes must be hashed for any fix that keeps verdicts as they are.
- A cap on a verdict's ranges was tried, with the last range standing for the rest ("Try a cap on the skipped ranges of a verdict", reverted).
  A later replay applies a change only where its certified verdict did not skip it. So after a second recovery, with a ruling on something else, an honest
  buyer kept 64 of the 100 holdings that the first had given it: `TestALaterRulingKeepsEveryPartOfAScatteredSale`. Dropping the rest of the list instead would let a later
  replay apply what was quarantined.
- A hash in place of the list fails the same way, since after a ruling or a hole the list cannot be worked out again.
- Even with no list, each change must be applied at n holdings. Only validity can end that, by failing such a change as a whole. But an intruder can scatter an honest change,
  as that test does with one forged transfer, and then numbers that rest on no forgery would fall. That gives up a promise about the state for one about time.
- A later look sought a cheaper way to apply such changes with the verdicts unchanged. There can be none: `TestKnownIssueVerdictsOverScatteredHoldingsGrowAsTheSquare` counts the ranges in the verdicts themselves, which old certificates commit to.

Each chunk's skipped ranges are also in memory together, and so are all of them if there are at most 262,144 verdicts.

**`export --since` has it too,** from a checkpoint at which such changes stood, though a later ruling voided them. It replays the log to that checkpoint, without the ruling.
In a Go test with n sales and n changes across them, that took 4 s and a heap of 167 MiB for n = 500, and 27 s and 439 MiB for 1,000; 2,000 was stopped unfinished. So a large flood uses up the memory.
For n = 200 and 400, that replay's verdicts had exactly n × n ranges, and it kept 12 and 72 MiB. A full export, and one since a checkpoint before the flood or after the recovery, took under 0.2 s.
No fix was tried for the export alone. It needs that replay's state and verdicts to tell what was undone, and an allowance could only end in a refusal.

**Test.** `TestAWideChangeCostsNoMoreOverMoreForgedTransfers`, `TestClaimsAgreeWithOneIndexForEachNumber`.
