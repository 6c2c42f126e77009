# Many records of under 128 KiB make a buyer's block unreadable

**Found by** a model acting as tester of the fixes to clients and admission.

**How it showed.** A seller had 72 records of 32 KB whose names covered the buyer's block, 24 under each of three prefixes. Once each was cut into parts, `lookup` and `record create` in the buyer's own block failed: the proof passed 8 MiB.
With `KIND=assignment` the seller does it alone, by edits. Release 0.4.0 has it too. It is the rest of the known limit on crowded buckets.

**Cause.** `admission.cuts` weighs the path only if the record that is cut passes `MaxRecord`. Record changes never weigh it, `heaviestPath` leaves out assignments, and the limit of 32 records is for each prefix and not for a path.

**Fix.** Open, and not attempted. It was found after [the limit on nested records](rules-nested-records-pass-the-cut-limit.md).

**Test.** The script of this name in `internal/e2e/known`, which is expected to fail.
