# During a clean `reconcile`, a large AS set did not exist for seconds

**Found by** a model acting as tester of the specifications.

**How it showed.** A dump added one member to a set of 400, and 8,000 routes of another holder. For 3 to 6 s a follower had no such set, and `bgpq4` printed an empty filter.

**Cause.** The set's list and its pages were separate records, which the run wrote thousands of changes apart.

**Fix.** Under [version 7](../rules-7.md#1-as-sets), `reconcile` sends a set's pages and then one list change. Readers have the old set until that entry, and the new one after it.

**Test.** `TestAReconciledSetIsWholeAfterEveryStep`.

**Cost.** A new version of the rules. Until a registry adopts that, the gap remains, and a filter that is built in it [fails](suspect-q23-broken-set-shortens-a-filter.md).
