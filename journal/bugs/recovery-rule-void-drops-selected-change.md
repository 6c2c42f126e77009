# `explain --rule void` left out selected changes, and a later step brought them back

**Found by** a model acting as tester of recovery.

**How it showed.** A selected change already fell as dependent, so it was not named. A later `--rule except` let its cause stand, and it was in the recovered state.

**Cause.** `Drafter.Add` skipped every change that had a verdict.

**Fix.** It skips only what an earlier recovery set aside. The first idea also skipped unauthorized changes, but voiding a removal of their
signer makes those valid too. A named forgery is still counted as proven.

**Test.** `TestVoidNamesASelectedChangeThatFallsOnlyForNow` in `internal/e2e/irregular`.
