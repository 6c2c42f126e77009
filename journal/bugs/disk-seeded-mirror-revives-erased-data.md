# Personal data that every mirror had erased came back with a mirror's seed

**Found by** a model acting as tester of disks and restores.

**How it showed.** A mirror lost its disk and started from an older backup. It served the data again, and another mirror fetched it from there.

**Cause.** Mirrors shared documents, and not the trustees' statements.

**Fix.** A mirror shows its statements, and takes from its peers those that it lacks. A quorum of the signers must be trustees still, since retired keys may be loose.

**Tests.** `TestMirrorThatLostAStatementTakesItFromAPeer`.

**Cost.** Two calls, and a request to each peer a minute. The mirror can serve the data to nodes and operators until it has caught up and asked, which is at most a minute later. After a change of trustees, the next draft lists the erasure again.
