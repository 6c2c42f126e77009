# An audit took more memory than its limit, and said nothing

**Found by** a model acting as tester of the suspected bugs (row Q72).

**How it showed.** An audit of 500,000 imported records under `GOMEMLIMIT=300MiB` took 409 to 459 MiB. On 32 cores it took 688 under 512.

**Cause.** Shards and the builders of a state went by the cores alone, and the room for large chunks and for the check of seals had fixed sizes. Nothing noticed when the rest did not fit.

**Fix.** All those go by the allowed memory. An audit refuses to start below a floor, and stops if it outgrows a limit. See [the design](../memory-limit.md).

**Tests.** `TestMoreCoresTakeNoMoreOfASmallMemory`, `TestAnAuditThatCannotFitIsRefusedBeforeItReads`, `TestAnAuditThatOutgrowsItsLimitStopsAndSaysSo`, `TestAMachineWithTooLittleMemoryFencesNothing`, and `BenchmarkPeakMemoryOfAnAudit`.
