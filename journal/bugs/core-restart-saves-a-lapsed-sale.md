# A sale that lapsed while the replicas were down was saved when they returned

**Found by** a model acting as tester of the fixes to the core.

**How it showed.** The restarted leader admitted the sale, and the audit of the honest registry then exited 4.

**Cause.** [The fix for the leader's clock](core-leader-clock-logs-lapsed-sale.md) took the stored checkpoint's timestamps for the time at which it was loaded.

**Fix.** A leader reads the witnesses' clocks only from checkpoints that it has just had cosigned.

**Test.** `TestTimeThatPassedWhileTheReplicasWereDownCounts`.
