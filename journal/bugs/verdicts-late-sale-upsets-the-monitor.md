# After one honest late sale, the monitor reported failure and audited again without end

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** It said "could not check old seals and save progress", though it had done both. On a long log it then repeated the audit every 30 s. No release had this bug.

**Cause.** `keepAuditing` took an undecided irregular change for a failed audit. [The fix for stalled rounds](engine-stalled-round-saves-a-lapsed-sale.md) removed the alarm that used to come first.

**Fix.** That refusal is no failure there.

**Test.** `TestALateSaleFailsNoCheckOfOldSeals`.

**Cost.** None.
