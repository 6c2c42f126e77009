# On a narrow link, `recover --deliver` took healthy replicas for stalled

**Found by** a model acting as tester of 0.14.0.

**How it showed.** With 10 Mbit/s from the recovery's machine, all five waiting replicas had "stopped answering" after 13 s. They got their state after the fence, and writes stopped for over three minutes.

**Cause.** A call counted as moving only while its body was read. Forty connections shared the link, and each one's socket buffer took longer to drain than a call might be still.

**Fix.** A replica sends `102 Processing` while bytes arrive or it passes them on, and it is alive while any of its calls moves. Each starts with one piece at a time, and is given more only while pieces are quick. See [slow links](../slow-links.md).

**Test.** `TestOverANarrowUplinkAllCrossesOnceAndBeforeTheFence`, seen failing without the pulses.

**Left.** A waiting replica of 0.15.0 sends no pulses, and gains only from the smaller window.
