# The second pass for swollen answers held a recovery for hours

**Found by** a model acting as tester of [the check for swollen answers](intruder-swells-a-path-unlisted.md). No release had it.

**How it showed.** A path had 40 records of 32 KB, over 4,000 of 4 KB. Each small edit of a record at the top then cost an audit about 6 ms. 20,000 took 130 s, against 1 s in release 0.5.0. No forgery was needed.

**Cause.** The pass asked admission's functions about each change, and those read and sort every record under it. It did so on any path over 1 MiB, though only one over 2.5 MiB can have had a record change refused. Nothing bounded the work.

**Fix.** Record changes are weighed only on paths that end over 2.5 MiB. All the pass's work on records is counted against an allowance in proportion to the log (`internal/replay/swelling_budget.go`).
Once that is used up, the pass keeps no records, and lists each change that may have grown such a path. So an intruder who uses it up makes the list longer, and hides nothing that can stop a lookup.

| Edits | 40 large records | 90 | 90, in release 0.5.0 |
|---|---|---|---|
| 20,000 | 1.5 s of CPU | 4.2 s | 1.3 s |
| 80,000 | 3.0 s | 5.9 s | 1.9 s |

Two other fixes lost on paper. A tree of running weights makes an edit cheap, but one small transfer still copies every record that it cuts, which can be megabytes. An allowance that simply ends the pass would let an intruder spend it first and swell afterwards.

Weighing the state had the same mistake: to read a bucket it passed over every record around it, which an intruder can crowd. It now reads the one bucket. Counting the records that such a lookup yields was tried first, and missed those that it only passes over.

**Test.** `TestASmallEditOverManyBulkyRecordsCostsTheSecondPassLittle` and `TestUsingUpTheSecondPassHidesNoSwelling`.
