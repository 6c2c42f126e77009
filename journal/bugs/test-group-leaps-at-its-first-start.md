# Two tests of consensus failed when their group's first start was slow

**Found by** a model that ran the suite on a busy machine, in search of flaky tests.

**How it showed.** `TestPapersThatNoPresentReplicaSignedLetNobodyIn` and `TestNodesWithLongerOldLogsRejoinThoseThatWentOnWithoutThem` failed in one run.

**Cause.** A majority did not hear from the rest within a second, so it joined on the witnesses' word and the term leapt. Both tests take the first term to be small. A pause of 2.5 s between starts made them fail in three of four tries.

**Fix.** The test group has no witnesses until every node has finished its first survey. With the same pause both pass. The second failure also showed a weakness of the product, which is `leap-after-lost-disks-lands-too-low`.
