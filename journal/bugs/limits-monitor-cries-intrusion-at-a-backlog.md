# Facing a backlog on a slow link, the monitor raises a false alarm and exits

**Found by** a model tester of release 0.17.0, as `limits-monitor-cries-intrusion-at-a-backlog`.

**How it showed.** The monitor's link of 15 Mbit/s fails while 150,000 honest changes are saved. After it returns, the monitor pulls 96 MB, and exits 4 with `withheld`. All three mirrors have every entry.

**Cause.** `follower.fetch` wants the whole backlog within a fixed time, from all mirrors at once, and keeps nothing of a try that runs out. Slow sources are excused for only 30 s.

**Fix.** One mirror is read at a time, for as long as bytes come, and each tile that is proven is kept for the next turn. True entries that come at a fair rate are not withheld. If so many mirrors lack the entries
that the round cannot be saved, a turn still ends after 2 s. [One way](../one-way.md) has the cost. `stillMissing` was read and left: it times audits, which keep what they download.

**Test.** `TestTheMonitorTakesABacklogThatFillsItsLink`, `TestAFarMonitorCatchesUpWithNoAlarm`, `TestAMirrorThatKeepsSendingDoesNotPutOffTheAlarm`, `TestAnExtensionKeepsTheTrueTilesOfAReadThatFails`.
