# An unsigned address in a trust file got the registry's documents

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A relay with no key, added to a copy of the trust file, read a member's personal data and all that an audit fetched. The leader posted each document to such an address too.

**Cause.** Every URL of the trust file counted as a node's, with the addresses applied.

**Fix.** Package `recipient` has the one rule, for the client, the leader, nodes and tools: a URL in the newest signed record, or one at which a node proves a key of that record. A plain challenge could be relayed, so the node signs the URL that was called, and only if that is its socket or its own trust file has it there. `--replica` and `--dial` remain the user's word. A mirror that may be sent no document is still fed saved entries. Replicas did not know their socket, so a challenge never matched it: they do now.

**Tests.** `TestUnsignedAddressGetsNoDocument`, `TestOnlyASignedURLOrAProvenKeyIsSentDocuments`.

**Cost.** One more request in ten minutes to a moved node. A node of 0.11.0 at an unsigned address gets no documents until it is upgraded, or named with `--dial URL=URL`. An address that is false in the node's own trust file too is still believed.

The first version refused every signed call to such an address, and so a recovery could not send its verdicts through a proxy. Those calls name their mirror, and disclose nothing.
