# A slow `ssh-agent` failed a pause and a backup

**Found by** a model acting as tester of operations.

**How it showed.** The operator confirmed each signature after 12 s. `operator pause` ended with a broken pipe, and a backup by URL said that a healthy node had stopped sending documents.

**Cause.** An agent gets 2 minutes, but it signed inside shorter limits: 10 s for a handshake, and 8 s of a node's silence.

**Fix.** A caller with such a key says so in its TLS hello, and both ends allow the agent's time. The search for documents does not judge a node by a period in which a signature was awaited. The limits on a command, an upkeep and a signed request grow by that time too.

**An option that lost.** A longer handshake for everyone would let strangers hold 15 times as many connections. So only 256 get it at once.

**Tests.** `TestAHandshakeWaitsForAnAgent` and `TestANodeIsNotBlamedForASlowAgent`, both seen failing.

**Cost.** A replica of 0.12.0 still ends the handshake after 10 s, and so does one whose 256 places a flood has taken. With a key in an agent, a hung node is left one period later. The limits of workers and of a seed's delivery were not changed.
