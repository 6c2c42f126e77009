# A flood at the end of an epoch leaves unchecked the false seals before it

**Found by** a model acting as tester of the audit. **Open:** it was found too late for a safe fix, and none was tried.

**Promise.** R10. docs/recovery.md, Alarms: if the allowance runs out, "the rest" of the seals are not checked; docs/limits.md excepts those that "follow" costly voided changes.
It came with [the allowance of the check of seals](voided-edit-kills-every-later-audit.md), and the audit of 0.6.0 passes the script.

**How it shows.** Entry 8 is one small forgery, entry 9 a false seal, and 145 enrolments of 1,851 contacts follow. The ruling voids them all.
No seal from entry 8 on is checked, under the draft or ever after the recovery, though nothing costly precedes entry 9. `CONTROL=1` logs 100 enrolments.

**Cause.** `checkStretch` (internal/audit/seals_voided.go) has `allowanceLeft` charge all the stretch's fallen changes in advance, and on `ErrTooWide` checks nothing.
It could check up to the line at which the sum ran out.

**How bad.** Low: the report says that they are unchecked. An intruder can hide its earlier false seals after the fact.

**Idea for the fix.** Have `allowanceLeft` return the line at which the sum ran out, check up to it, and record only the rest as `too_costly`.

**Test.** The script `internal/e2e/known/testdata/later-flood-unchecks-earlier-seals/run`. `UNDER=DIR` has it audit with the program in DIR.
