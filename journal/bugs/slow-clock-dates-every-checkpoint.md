# A replica never waited the documented 500 ms for a timely witness

**Found by** a model acting as tester of the fixes to the nodes.

**How it showed.** One near witness was three days behind, and the spare ones had a round trip of 250 ms. Every checkpoint, written or refreshed, was dated three days ago.

**Cause.** A leader waits for its quorum in turns of 200 ms, and the end of a turn also ended the wait for a better line. The test of the earlier fix called that wait directly, with no limit.

**Fix.** The caller's limit holds only for the quorum. The wait for a better line has its own, of 50 or 500 ms.

**Cost.** While a false clock is in the quorum, a write waits up to 500 ms for one more witness, and a leader that is deposed just then notices that much later. Undoing the wait was weighed and not done: it ends when the next witness answers, so a false clock costs a write no more than that witness's silence would.

**Test.** `TestOneQuickWitnessWithASlowClockDoesNotAgeEveryRoundUnderLoad` now goes through `Collect`, with a short limit.
