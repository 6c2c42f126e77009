# Behind a balancer of connections, readers stayed with a follower that had stopped

**Found by** a model acting as tester of the changes for load balancers. 0.13.0 shows it too.

**How it showed.** One of two followers filled its disk, and the balancer's health check dropped it. A running watch still reported no sale in 40 s. Every lookup of a running Go client failed for as long.

**Cause.** Such a balancer chooses a server only for a new connection, and both kept theirs.

**Fix.** A reader of the log closes the connection on which it was told, to the last repeat, that there is no checkpoint. The Go client closes its idle connections to a URL that answered `behind`, once no replica has answered.

**Tests.** `TestAReaderLeavesTheConnectionThatABalancerDealtToAStoppedServer` and `TestAClientLeavesTheConnectionsThatABalancerDealtToAStoppedServer`.

**Cost.** A watch opens two connections a second to a node that has no checkpoint. The Go client closes its own at most once a second.
