# AS sets in the fast replay

[Version 7](rules-7.md) gives AS sets a layer of their own. The fast replay has no second implementation of it.

| Decision | Why |
|---|---|
| One shard of the records keeps the sets, in a trie with no other rows | It already has the editors, demands, holdings and orders that a set change reads. The stage of the holdings does not know whether an order that deletes an AS number's record took effect, and that ends sets. |
| That shard has every record of an AS number | The same order. A record can span many AS numbers, so they cannot be split by number. |
| Rows travel as keys and values, and a seal's writes are the difference of two tries | Neither workers nor the builder need to know their form |
| The tables stop at the adoption, whether or not there are sets | A page can lie in any shard. An allowance must run out at the same place on every machine, so the stop may not depend on what one has saved. |

**Costs.** A log with an adoption has its state built and loaded once more. If a draft ruling begins before the adoption, the replay without it no longer shares the scan.
The conversion skims the records on all cores. For 4 million that are stored on disk that takes 0.4 s, where reading them one by one took 20 s (22 cores of a busy machine).
The rows of sets are in memory while a state is built, as holders are.

**Tests.** `TestEveryPathAgreesOnEveryHistoryUnderEveryVersion` and `TestSealsOverSetsAreJudgedAsByThePlainRules` have histories of set changes, imports, overlooked writes, markers and an adoption.
They found two faults before it landed: a change that travels as a tuple has no ID, under which a list is filed, and the tree of hashes took no key of over 80 bytes.
Of six mutations, four failed them at once. Two more, an import that is dropped and rows that are not pruned at the end, did so only once the histories had a set that nothing touches, and a last change that touches no set.
