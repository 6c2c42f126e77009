# A bucket's size stops sparse allocations, and an intruder's records stop its neighbours' lookups

**Found by** models acting as testers: see [the refused allocations](sparse-allocations-are-refused.md) and [the swollen path](intruder-swells-a-path-unlisted.md). The manual called what remained of both a limit.

**How it shows.** After about 3,000 sparse allocations from one holding's own record, the next is refused until the seller deletes the part that it would cut.
With the log key, 300 records of 32 kB make the proof for another holder's address 9.5 MB, and clients take 8 MiB. An audit lists those changes, and a recovery can void them.

**Cause.** A proof shows whole buckets, and each part of a record that was cut has its own copy of the fields. Admission keeps the proofs small by refusing, and does not bind the log key.

**Fix.** None yet. Parts that share their fields, or a proof of part of a bucket, need a new version of the state. Without one, a higher limit only trades the first bug for the second.

**Tests.** `TestKnownIssueSparseAllocationsFromOneRecordAreRefused` and `TestKnownIssueAnIntrudersRecordsMakeANeighboursProofTooLong`.
`TestSparseAllocationsCannotGrowRecordsWithoutBound` holds the refusal in place until then, since it guards the proofs' size.
