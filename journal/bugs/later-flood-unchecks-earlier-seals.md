# A flood at the end of an epoch leaves unchecked the false seals before it

**Found by** a model acting as tester of the audit. No release had it.

**Promise.** R10. docs/recovery.md, Alarms: if the allowance runs out, "the rest" of the seals are not checked; docs/limits.md excepts those that "follow" costly voided changes.
It came with [the allowance of the check of seals](voided-edit-kills-every-later-audit.md), and the audit of 0.6.0 passed its script.

**How it showed.** Entry 8 is one small forgery, entry 9 a false seal, and 145 enrolments of 1,851 contacts follow. The ruling voids them all.
No seal from entry 8 on is checked, under the draft or ever after the recovery, though nothing costly precedes entry 9. `CONTROL=1` logs 100 enrolments.

**Cause.** `checkStretch` (internal/audit/seals_voided.go) has `allowanceLeft` charge all the stretch's fallen changes in advance, and on `ErrTooWide` checks nothing.
It could check up to the line at which the sum ran out.

**How bad.** Low: the report says that they are unchecked. An intruder can hide its earlier false seals after the fact.

**Fix.** `floodedAt` finds the entry at which the fallen changes pass the allowance, and the seals before it are checked. A scan's allowance now [grows with the machine](honest-sales-hide-a-false-seal.md), so this flood leaves none unchecked.

**Test.** `TestALaterFloodLeavesNoEarlierSealUnchecked` in `internal/recovery`.
