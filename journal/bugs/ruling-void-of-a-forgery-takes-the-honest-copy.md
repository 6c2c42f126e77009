# Voiding a forged copy took the change that its parties had signed

**Found by** a model acting as tester of the fixes to rulings. The fix for `recovery-rule-void-drops-selected-change` caused it, and it was never released.

**How it showed.** The intruder logged a member's pending sale under its own key, which failed, and then as the parties signed it. `--rule void` on the
intruder's key named the first copy, and the honest sale fell.

**Cause.** A void covers every later entry with its ID, and the ID does not cover the signatures.

**Fix.** After its audit, `explain` takes back each void of a change that fell already, if that took an unselected copy that stood. It then audits again. Not naming
unauthorized changes would not do, since a forged contact makes the first copy dependent.

**Test.** `TestVoidingAFailedCopyLeavesTheChangeThatItsPartiesSigned` in `internal/e2e/irregular`.
