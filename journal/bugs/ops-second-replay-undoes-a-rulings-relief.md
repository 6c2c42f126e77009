# One forged sale made a recovery replay the costly changes that its ruling voids

**Found by** a model acting as tester of the fixes to the monitor and audit.

**How it showed.** A ruling voided 3,000 wide sales over 10,000 scattered blocks. The replay took 1 s. With one `not-held` sale added, a second replay held up the record for over 58 s, with writes fenced.

**Cause.** [An earlier fix](ops-ruling-calls-true-seal-false.md) replayed the log without the ruling to judge the last seal, if any change might have relied on a false one. The intruder chooses both that and the cost.

**Fix.** The second replay is gone. Under a ruling the last seal is not compared, and the findings say `last_seal_skipped`. So that no misled member is accused, such a change past the checked seals is in doubt, as it was in 0.4.0. That much of the earlier bug is open again. A budget for the replay would leave the same gap whenever the intruder liked.

**Test.** `TestADraftRulingMakesNoSealTrueOrFalse` in `internal/recovery` checks that the comparison is skipped and nobody is accused. It does not measure the cost: only the tester's script did. `TestKnownIssueARecoveryUnderARulingCannotJudgeTheLastSeal` shows what is open.
