# Sparse allocations from an imported free row were refused after 6,500

**Found by** a model acting as tester of the suspected bugs. Release 0.14.0 has it.

**How it showed.** Each /32 that was cut from the middle of an `available` /12 made lookups under it longer. At a megabyte, the leader refused the next.

**Cause.** The import gave the row a record, and each transfer cut that in two.

**Fix.** A wide row that says only "available" gets no record. A registry that is already founded deletes the row's record, as the refusal says, and `reconcile` does so by itself. [The options](../import-losses.md#free-rows).

**Test.** `TestSparseAllocationsFromAnImportedRowAreNeverRefused` failed at allocation 6,473, after 116 s. It now makes 12,000 in 2.5 s, and a proof stays under 4 KiB.
