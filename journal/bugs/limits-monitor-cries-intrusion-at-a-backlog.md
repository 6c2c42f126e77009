# Facing a backlog on a slow link, the monitor raises a false alarm and exits

**Found by** a model tester of release 0.17.0, as `limits-monitor-cries-intrusion-at-a-backlog`. It is **open**.

**How it shows.** The monitor's link of 15 Mbit/s fails while 150,000 honest changes are saved. After it returns, the monitor pulls 96 MB, and exits 4 with `withheld`. All three mirrors have every entry.

**Cause.** `follower.fetch` wants the whole backlog within a fixed time, from all mirrors at once, and keeps nothing of a try that runs out. Slow sources are excused for only 30 s.

**Fix.** None yet. Advance in proven steps, or hand a backlog of over a few seconds to an audit.

**Test.** `TestKnownIssueTheMonitorKeepsNothingOfABacklogThatFillsItsLink` shows one such try, and not the 30 s until the alarm. It passes on a link a hundred times as quick.
