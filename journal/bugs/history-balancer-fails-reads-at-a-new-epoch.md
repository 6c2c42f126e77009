# Behind a load balancer, reads failed at a new epoch

**Found by** a model acting as tester of the record of requests against the promises.

**How it showed.** Lookups ended at once with "the checkpoint is of another registry".

**Cause.** The head came from a server in the new epoch, and the records from one in the old. The client took the result for an error that waiting cannot mend.

**Fix.** Too few records from a proxy count as `behind`, so [that request is repeated](history-balancer-with-a-lagging-follower.md). A first fix only began the whole read again, and 9 of 618 lookups still failed.

**Test.** `TestAReadIsAskedAgainIfTheNextServerLacksTheNewEpoch`.

**Cost.** None.
