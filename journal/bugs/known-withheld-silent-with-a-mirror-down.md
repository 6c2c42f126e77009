# With one mirror down, the monitor never raised `withheld`

**Found by** a model reproducing known issues.

**How it showed.** It blamed the mirror, and audited again for ever.

**Cause.** One unread source made any refusal an outage. One source that claimed to grow would have held off the alarm too.

**Fix.** Missing entries are an outage only if as many sources are unread as a quorum of mirrors. Growth is an excuse only at that many, and for 30 s.

**Test.** `TestOneMirrorDownDoesNotExcuseWithheldEntries`.
