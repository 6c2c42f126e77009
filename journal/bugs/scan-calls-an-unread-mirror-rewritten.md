# `--scan` called a mirror that it could not read rewritten

**Found by** a model acting as tester of the latest fixes to nodes and audits. No release has it: it came with "Bisect without haste for a scan".

**How it showed.** An honest mirror died, or answered 503, during `audit --scan`. The audit exited 4 and said that the mirror departs at entry 0.

**Cause.** A bisection takes back a rewrite only if the source gave up in haste. A patient view never says so after an error, so its unread entries counted as different.

**Fix.** If any read of a source failed, a rewrite that the patient bisection finds gives way to the hasty one's result, as in 0.6.0. So a true rewrite in a huge chunk is again reported as unread and tainted, and not placed. A mirror that drips still holds a scan for minutes: see the [leads](../leads.md).

**Test.** `TestAScanDoesNotCallAnUnreadCopyRewritten`.
