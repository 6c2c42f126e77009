# A plain audit passed a head that ends in no seal

**Found by** the models that fixed and tested the monitor of 0.12.0, which left it as a known issue.

**How it showed.** The log key had a round with no seal cosigned. The monitor raised its alarm, and `audit` exited 0.

**Cause.** The judgement was the monitor's own. **Fix.** It is in `findings`, and the audit, the monitor and a follower share it. A cut is exempt, since the trustees choose its end. **Cost.** None.

**Test.** `TestARoundWithNoSealRaisesAnAlarm`.
