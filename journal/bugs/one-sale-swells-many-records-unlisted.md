# One transfer swelled a path past 8 MiB, and no audit listed it

**Found by** a model acting as tester of [the check for swollen answers](intruder-swells-a-path-unlisted.md).

**How it showed.** With the log key, one transfer cut 48 assignments of 32 KB 20 times each. Nothing was listed, and after the recovery another holder's lookup failed.

**Cause.** Each record that a transfer cut was weighed against the sizes that the others had before the transfer.

**Fix.** The records are weighed in order, each beside those that the transfer has already grown. Admission needs no change: it refuses any transfer that cuts an assignment, and one transfer cuts in two at most one holding record.

**Test.** `TestOneSaleThatCutsManyRecordsIsWeighedAsAWhole`.
