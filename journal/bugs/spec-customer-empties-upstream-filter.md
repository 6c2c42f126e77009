# One customer could make `bgpq4` print an empty filter for its upstream

**Found by** a model acting as tester of standards and formats.

**How it showed.** A customer's sets led to over 10 million members. The follower answered `F` for the upstream's set, on which `bgpq4` prints `deny 0.0.0.0/0` and exits 0.

**Cause.** `expand` gave its failures as replies, and the protocol has none that makes `bgpq4` fail.

**Fix.** A set that cannot be given whole is an error and no reply. The follower closes the connection, and logs the set at which the count was passed. To serve the rest would be a short filter with no sign of it.

**Test.** `TestTooManyMembersGetNoReplyThatEmptiesAFilter`, seen failing. The script exits 0.

**Cost.** Such a customer stops the updates of its upstream's filter, visibly, until the upstream removes it.
