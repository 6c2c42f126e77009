# Dead connections kept a leader that was cut off from handing over for 5 s

**Found by** a model acting as tester of the cluster under recorded load.

**How it showed.** The replicas' open connections to the witnesses died silently, as when a firewall forgets them. Seconds later the leader alone was cut off from the cosigners. Writes resumed after over 5 s, where they take 1.2 s otherwise.

**Cause.** A follower showed its reach with one call to each cosigner, on a pooled connection, and made it again only after 5 s. So the leader found no heir, and waited until it was time to resign.

**Fix.** A follower makes that call again on another connection after 200 ms, and once more after 400 ms. The pool keeps two, so the last is new. The calls that hang hold the dead connections, so the heir's first round does not get them.

The leader's own ping is unchanged on purpose. If its connections are dead, so is its round, and it should lose the race.

**Cost.** Up to two more calls from each follower to each cosigner that takes over 200 ms, only while a round is late.

**Test.** `TestDeadConnectionsDoNotHideThatTheCosignersAreInReach`, and `TestAFollowerThatShowsItsReachTriesBeyondThePoolsConnections` for the replica's use of it.
