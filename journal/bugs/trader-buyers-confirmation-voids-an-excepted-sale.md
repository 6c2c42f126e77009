# A buyer's confirmation undid a sale that the trustees had excepted

**Found by** a model acting as tester of transfers, orders and disputes.

**How it showed.** The ruling both excepted and voided the sale. No release has this.

**Cause.** 2836eb3c voided by name whatever any accepted file confirmed.

**Fix.** That case is gone. A dispute's void also gives way to an `--except` of that change and key in the same command, so a second run agrees with the first.

**Test.** `TestTheTrusteesExceptionOutweighsEveryDispute`.

**Cost.** None.
