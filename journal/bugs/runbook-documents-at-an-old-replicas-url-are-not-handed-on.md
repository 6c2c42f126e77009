# Documents that only an old replica served reached no new node

**Found by** a model acting as tester of the operator's tools in an incident.

**How it showed.** The mirrors were gone, and a recovery replaced them. It exited 0 with nothing missing, and no new node could get the evidence.

**Cause.** Documents were copied from URLs only if the epoch had no mirrors. A new node signs no request to a seed's URL.

**Fix.** An old replica is out of [reach](../reach-of-new-nodes.md), so the seed gets what only it has.

**Test.** `TestARecoveryEndsOnlyOnceTheNewNodesCanGetAllThatAnySourceHad`, seen failing.

**Cost.** With such a source, documents are read twice, after writes have resumed.
