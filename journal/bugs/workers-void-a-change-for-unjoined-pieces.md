# Workers found a change irregular that one machine did not, and voided it

**Found by** a model that was working out whether workers could count an allowance exactly.

**How it showed.** A holder gave some addresses of a record a long value, and then gave the whole record the same value under the same stamp. After one more edit the rules join those pieces. On workers they stayed apart,
so the record seemed sixteen times as large, and its next edit was listed as having too many parts. Under `void_irregular` the verdicts and both roots then differed from one machine's. A trustee who checked without workers would have refused the record.

**Cause.** A worker's shard has [placeholders](../shuffle.md#what-to-send) for values, so equal values look different. Pieces were joined only in the final records. That was enough until version 4 of the rules, in 0.5.0, limited the size of all of a record's pieces together.

**Fix.** When a write leaves two neighbours that could be alike, the shard fetches their values and joins them before anything is judged. Only changes that share a stamp cause that. After 4,096 such writes in one shard the coordinator replays alone.

**Test.** `TestWorkersFindNoRecordTooLargeForPiecesThatTheRulesJoin`, seen failing.
