# Each irregular change took memory in an audit

**Found by** a model looking for the mistake of [the forgeries' claims](known-k5-each-forgery-takes-memory.md) elsewhere.

**How it showed.** 20,000 renamings with no approval kept 1 MB, and deciding on them copied that list three times. Each transfer past its expiry kept more.

**Cause.** The audit held every irregular change in a slice, and the ones to void and the lapsed ones in maps. The log key can make any number.

**Fix.** The irregular changes are worked out again from the replay's remarks whenever they are needed, which reads those and the ledger up to five times. The two sets are `spill.Array`s.
Dating the transfers is now one pass from the last to the first. It had passed over all of them once for each checkpoint that it asked about.

**Test.** `TestMoreIrregularChangesTakeNoMoreMemoryToGoThrough`. The dating has no test of its memory; the tests of lapsed transfers in `internal/e2e/irregular` cover its answers.
