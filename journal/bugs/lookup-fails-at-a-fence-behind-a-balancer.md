# Behind a load balancer, a lookup failed as a fence fell

**Found by** a model that checked the promises, in one of the outside recorder's lookups.

**How it showed.** One follower said that the epoch was fenced. The client asked for the order, reached another that had not heard of it yet, and gave up at once.

**Cause.** That reply's "not found" was taken for the lookup's own, which no further try can mend.

**Fix.** It counts as a bad reply, so the lookup is tried again.

**Test.** `TestALookupIsAskedAgainIfTheNextServerHasNotHeardOfTheFence`, seen failing.
