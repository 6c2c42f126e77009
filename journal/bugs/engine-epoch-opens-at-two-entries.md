# Replicas opened an upkeep's epoch one entry later than an audit did

**Found by** a model acting as tester of the replay and the rules.

**How it showed.** With the log key, an intruder put a change before the record in the round that opens an upkeep's epoch. An audit applied it under the new rules and trustees, and replicas under the old ones. One side then called a seal false that the other found true.

**Cause.** `execute` and `keyring.Ring.Open` opened an epoch only once its index was below the entry's. The replay and the manual open it just before the entry at that index. Honest leaders write the record there, so nothing had shown the difference.

**Fix.** Both open it at that index. A follower also refuses a round that has a record and any change, which no release's leader writes.

**Test.** `TestAnUpkeepTakesEffectJustBeforeTheEntryAtItsHead` and `TestRetiredTrusteesBindNoKeyAtTheFirstEntryOfAnEpoch`.

**Cost.** None.
