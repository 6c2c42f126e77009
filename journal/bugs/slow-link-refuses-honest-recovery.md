# A slow link made a trustee's check refuse a right record

**Found by** a model acting as tester of the last fixes to the audit. It was new in release 0.6.0.

**How it showed.** Honest replicas saved one theft and then 30,000 ordinary records of the victim, 100 MB in all. The ruling voided the theft, and the draft had nothing revived. Over a link of 40 Mbit/s, `trustee check` exited 4, called the record wrong, and listed all 30,000 honest changes as untried.

**Cause.** The [replay without the ruling](ops-revival-replay-blocks-recovery.md) was given a time by the clock, so waiting for a source counted as an intruder's slowdown. Its outcome also depended on the cores, the memory, and the progress in `--dir`.

**Fix.** It has a [counted allowance](../counted-allowance.md), and nothing else. The time limit and the watch on the heap are gone.

**Test.** `TestASlowLinkDoesNotEndTheReplayWithoutTheRuling` in `internal/audit`. `TestWideChangesCostTheSameInAnyShards`, `TestEveryMachineCountsTheSameCost` and `TestWorkThatNoOutcomeShowsIsCounted` in `internal/replay`. `TestSavedProgressDoesNotChangeWhatIsRevived` in `internal/recovery`.
