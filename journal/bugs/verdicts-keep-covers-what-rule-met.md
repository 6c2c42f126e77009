# After `cadastre rule`, `keep` certified a theft that no list had shown

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** An unapproved sale was logged after the audit. `rule` met it and printed nothing of it, and `recover` then kept it.

**Cause.** Writing findings counted as showing them, but for a list of exceptions. A recovery that was refused for another cause, one that followed the log under `--wait`, and a trustee's check counted too.

**Fix.** [Showing is its own act](../intent.md), `NoteShown`. The exceptions are deleted.

**Test.** `TestKeepCoversNoChangeThatTheLastListLeftOutOrNobodyRead`, whose new scenes were seen failing.

**Cost.** One more run of `recover` in those cases. `irregular.json` loses `listed`.
