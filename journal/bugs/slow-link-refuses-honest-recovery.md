# A slow link makes a trustee's check refuse a right record

**Found by** a model acting as tester of the last fixes to the audit. It is **open**, and new since release 0.5.0.

**How it showed.** Honest replicas saved one theft and then 30,000 ordinary records of the victim, 100 MB in all. The ruling voided the theft, and the draft had nothing revived. Over a link of 40 Mbit/s, `trustee check` exited 4, called the record wrong, and listed all 30,000 honest changes as untried. A log under 32 MiB is cached, and passed even at 5 Mbit/s.

**Cause.** The [replay without the ruling](ops-revival-replay-blocks-recovery.md) reads the log from its sources again. `replayInTime` gives it 10 s, and 100 µs for each entry divided by the cores, by the clock. So waiting for a source counts as an intruder's slowdown, and more cores make it worse.

**Why it is open.** It was found just before the release, and no fix was tried. The limit should leave out the wait for sources, or grow with the time that the first replay took.

**The way round.** Check against a local copy of the log. `--revive-untried` also gets past it, but waives any true revived forgery too.

**Test.** `TestKnownIssueSlowLinkGivesUpTheReplayWithoutTheRuling` in `internal/audit`.
