# A few seconds without mirrors still ended an audit in a refusal

**Found by** a model acting as tester, as `ops2-short-outage-still-spoils-an-audit`.

**How it showed.** All mirrors were away for 3 s in mid-download. The audit ended 0.6 s into that with status 2, and quarantined honest changes. A sitting ended with an error that named no mirror and no way on.

**Cause.** [The first fix](outage-refuses-an-audit.md) opened the sources again once, with no pause. But when nodes fail at once, all that is left becomes a hole at once, so the replay ends inside the outage. A sitting's replay fails at the hole, and never came to that retry.

**Fix.** The entries that an attempt lacked are looked at whether or not it failed. While a node that left them unread cannot be opened, the audit tries again every 2 s for a minute. A node that opens, and still fails there, is not waited for. An audit outlasts eight such outages, and a recovery one, since a hostile mirror gets its time to read anew with each. A sitting that still lacks entries names them and the unread nodes.

**Test.** `TestAnOutageThatOutlastsTheReplayIsWaitedOut` in `internal/e2e/sources`.

**Cost.** If the only node with some entries goes away for good during an audit, the refusal comes a minute later. A monitor does not wait, since its next turn tries again.
