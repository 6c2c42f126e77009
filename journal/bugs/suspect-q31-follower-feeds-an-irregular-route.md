# A follower fed a route that lacked its second key

**Found by** a model acting as tester of the stated limits.

**How it showed.** An intruder logged a route by one key of two, with a true seal. It reached `vrp.json` and `bgpq4`, with no alarm.

**Cause.** The follower read a replay's verdicts, and not its remarks.

**Fix.** A change that the replay finds irregular raises the alarm. That alone would not do, since feeds go on past an alarm. So the entries are replayed again as under a ruling that voids irregular changes, and honest routes go on arriving. Kinds that an honest leader can log, such as `lapsed`, hold no follower. Nor do those under rules 1 to 4, but for `unapproved`.

**Test.** `TestAFollowerFeedsNoRouteThatLacksADemandedKeyAndGoesOnFeedingOthers`, also after a crash and from an empty directory.

**Cost.** Entries with such a change are replayed twice, and proven answers stay before it until a recovery.
