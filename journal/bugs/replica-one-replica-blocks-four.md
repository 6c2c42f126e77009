# One replica that answered surveys and could not lead blocked the other four

**Found by** a model acting as tester of the replicas.

**How it showed.** After a restart of all, the old leader had one more entry and could be called, but could not call out. Nobody was elected while it
ran.

**Cause.** Each survey made its log the floor, and only it was that long.

**Fix.** After three waits in vain, 14 s in all, a survey leaves out the holders of that log and joins on the witnesses' word, with a leap. That is
the same as losing their replies, so it is as safe as their being down. If the rest cannot go on alone, all are asked again. The warning names the
holders.

Leaving them out at once would be quicker, but the longest log may have the only copy of a committed pause or replacement, if other disks were lost.
So a slow holder gets its time, and one whose machine is stalled stands after 2 s without a leader, to pass its log on. In that double fault, a holder
that never can lead still loses the pause, as one that is down does.

Leaving holders out lost a confirmed pause, and a copy of their log has since taken its place: see
[pause-lost-though-two-holders-answer](pause-lost-though-two-holders-answer.md).

**Test.** `TestNodeWithTheLongestLogThatCannotCallOutBlocksNobody` and `TestStalledMachineStandsOnlyOnceNobodyElseHas` in
`internal/replica/consensus`.
