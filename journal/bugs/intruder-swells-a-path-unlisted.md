# The log key swelled the records on one path, and no audit listed it

**Found by** a model fixing [the split record](intruder-splits-a-record-unlisted.md), which left transfers open. The second way was found by a model checking [the limit on a path](rules-many-small-records-pass-the-proof-limit.md).

**How it showed.** With the registrar's key, 300 sales of single addresses cut a record of 32 KB into 9.6 MB. Without it, any holder's key could create 30 records of 32 KB in each bucket
of a path. Either passes the 8 MiB that a client reads, and the audit exited 0.

**Cause.** Only admission weighed a path. A bulk replay has the buckets of a path in different shards, and cuts a record only when it next reads it.

**Fix.** The replay weighs the state that it ends with. If a path is heavy, it replays the same entries again on the trie, with only that path's records, and asks
admission's own functions about each change. Those that fail are `swells-answers`. They leave the records alone in that pass, which bounds the cost of each later change.
They do move the holdings, or one such transfer would hide all that was built on it.

Like `lapsed`, the kind is outside the rules, so no verdict, state or rule changes. It is always doubtful, since release 0.5.0 admitted some of these changes under the same version of the rules.

A kind in the rules lost on paper: a `void-irregular` must know while it applies a transfer whether to take it, and the stage that applies transfers runs ahead of all records.
Listing the writers that the final pieces name would show only the last of several writes.

The cost is a walk over the records after each bulk replay, and the second pass if the state is swollen: about 1 µs for each record change, measured over 200,000. A swollen state is not kept as a waypoint.

A shard also copied a record once for each sale that had cut it: 4,000 sales took 15 s, and 1,000 took 0.8 s. It now makes all the drops at once, in 0.4 s.

**Test.** `TestTransfersThatSplitARecordPastItsLimitAreIrregular`, `TestOneTransferOfScatteredHoldingsCannotSplitAnAssignmentUnlisted`, `TestRecordsThatPassTheLimitOfTheirPathTogetherAreIrregular`,
`TestARecoveryUndoesApprovedSalesThatSplitARecordAndHidANeighbour` and `TestManySalesCopyARecordOnce`.
