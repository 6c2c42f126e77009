# Nested holding records passed the limit on cuts, and a buyer could not read its block

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** Ten nested records were cut by sales, the innermost first. Each grew to 1 MiB, and a proof under all their names passed 8 MiB. Release 0.4.0 has it too.

**Cause.** [The limit](allocations-grow-a-record-without-bound.md) summed the records over the transfer's first number. A cut record also swells every other proof under its covering prefix.

**Fix.** Admission takes the heaviest of those proofs. It goes by covering prefixes, as the tree does, since records whose names are apart can be on one path.
It costs a walk of the records under the prefix, in a wide turn, but only for a cut in a record of over 128 KiB.

**Test.** `TestRecordsInOneProofShareTheLimitOnCuts` in `rules`.
