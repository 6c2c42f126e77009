# A recovery was refused for undated sales that slower witnesses could date

**Found by** a model that was fixing the nodes, when `TestARecordWithAQuorumOfSignaturesCompletes` failed once on an overloaded machine.

**How it showed.** With every witness up, `recover` said that too few had shown their checkpoints to date 82 transfers. The test below gets that refusal on every run. That the first failure had this very cause is inferred, since it did not repeat.

**Cause.** The question went only to witnesses that had just given a status, and ended half a second after enough had replied, whether or not their replies dated anything.

**Fix.** Before a transfer counts as undated for want of answers, every witness is asked, and heard until the replies date it or all have come.

**Cost.** If they still do not, a frozen witness adds 20 s, once for each audit or turn of the monitor.

**Test.** `TestASaleIsDatedByWitnessesThatAreSlowerThanThoseWhoCannot` in `internal/recovery`.
