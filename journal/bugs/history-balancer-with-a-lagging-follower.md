# Behind a load balancer, reads failed if one follower trailed

**Found by** a model acting as tester of the record of requests against the promises.

**How it showed.** About one `history` in eight ended with `behind`.

**Cause.** A read is up to three requests, and each went to another server. One `behind` began all three again.

**Fix.** The transport repeats the one request, if its URL is a proxy, until its time runs out.

**Test.** `TestOnlyAProxyIsAskedAgainAfterBehind`. Two tests of a whole lookup passed without the fix, and were dropped.

**Cost.** If every server behind a proxy trails, a read fails after the client's timeout, and not after 2.5 s. With several URLs it moves on as from a slow one.
