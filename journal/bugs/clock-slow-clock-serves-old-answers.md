# A lagging replica with a slow clock went on serving old answers

**Found by** a model acting as tester of the core under faults, on release 0.13.0.

**How it showed.** A replica's clock was 2 minutes slow, and its peers' messages reached it ever later. It answered lookups, and stayed healthy, 21 s behind.

**Cause.** The watch on the lag did not ask the peers while the replica's checkpoint looked less than 5 s old by its own clock.

**Fix.** The shortcut is gone: the replica asks its peers every second. Taking the age's absolute value would have left the case where the lag about equals the clock's error.
The probe for a full disk, which writes, now runs only once a lag has lasted a second.

**Cost.** Each replica makes one small call to each peer every second, and verifies the checkpoint in the reply. At first [the reply was not small](floor-peers-send-every-record-every-second.md).

**Test.** `TestSlowClockKeepsNoLaggingReplicaServing` in `internal/replica`.
