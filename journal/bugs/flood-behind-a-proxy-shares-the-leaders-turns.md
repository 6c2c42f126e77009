# Behind a proxy, a flood goes before the leader at a witness

**Found by** a model acting as tester of the cluster. It is what [the fix for mirrors](cluster-flood-behind-a-proxy.md) left.

**How it shows.** A witness gives its turns by address, and behind a proxy all callers have one. The leader's call waits for every call of a flood that came before it. At mirrors, 2,000 such connections had 11 of 80 writes refused.

**Cause.** A witness learns that a call is the leader's only by checking its note, which is the work that the turns share out. A note is public, so anyone can send it again.

**Fix.** None yet. A mirror has the leader sign a challenge. The same at witnesses changes each round's calls, and must go through the simulation first. Until then, limit each address at the proxy.

**Test.** `TestKnownIssueAFloodBehindAProxyGoesBeforeTheLeaderAtAWitness` counts the calls that go first. A fix must have its leader's call prove itself.
