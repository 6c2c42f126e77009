# Unsigned junk with a wide range cost a recovery a pass over every holding

**Found by** a model acting as tester of the replay.

**How it showed.** 8,000 unsigned record changes for `0.0.0.0/0`, over 50,000 holdings, held `recover` for half a minute. No ruling helped.

**Cause.** A shard of records fetched every title under a change before the rules had screened it.

**Fix.** It asks `rules.IsJudgedByNumber` first. A create or a delete so has its authority checked twice.

**Test.** `TestAChangeWithoutAuthorityReadsNoTitle` in `internal/replay/records`.
