# A waiting trustee said `ready` at a stale head

**Found by** the table of [where the time goes](../where-the-time-goes.md#a-tenth-on-a-quiet-machine). No earlier benchmark added entries while the trustees downloaded.

**How it showed.** At a tenth of the size, the slowest trustee pulled 6.8 MB while writes were stopped, and the others 1.4.

**Cause.** A turn ends at the head with which it began. After a long download the check said `ready` at once, so the fence came before it had fetched what was logged meanwhile.

**Fix.** It takes further turns, until one is short or no shorter than the last. The stop fell from 18.5 s to 10.4, in single runs that had other changes between them.

**Test.** The rule has a test in `internal/incident/recheck/standby_test.go`. No test shows it on the real programs.
