# Dating a theft earlier undid the sales that an earlier recovery had ruled genuine

**Found by** a model acting as tester of transfers, orders and disputes.

**How it showed.** The second ruling's theft had no exceptions, and an honest buyer lost its block.

**Cause.** `rule` knew only the draft's exceptions.

**Fix.** A theft that is new to the draft gets its key's certified exceptions. The trustees can still take one out of the file.

**Test.** `TestAnEarlierDateForATheftKeepsItsCertifiedExceptions`.

**Cost.** None.
