# Under `keep`, a proven intruder's change was said to be perhaps honest

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** An unapproved sale followed only true seals. `audit --irregular keep` and each trustee's check blamed a false or unchecked seal, and a plain audit did not. No release had this bug.

**Cause.** To save time, [the proof of dishonesty](../doubt.md) asked nothing about seals under `keep`, even those that were already checked.

**Fix.** A plain audit checks them under any decision. A recovery that keeps all, or a trustee's check, goes by the seals that its directory has checked. Within the log's first 262,144 entries it checks the rest too, if it has just read those entries or has them in its own copy. Any others are truly unchecked, and the doubt says so.
The first attempt had those two check a short log too. That read old entries again, which `TestAPreparedTrusteeReadsNoOldEntryForEitherReplay` caught.

**Test.** `TestKeepPutsNoProvenChangeInDoubt`.

**Cost.** A check of those seals under `keep`, in a plain audit.
