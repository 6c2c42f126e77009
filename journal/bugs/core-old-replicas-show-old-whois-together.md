# Replicas that all started on old disks undid a saved edit in WHOIS and RDAP

**Found by** a model acting as tester (`core-old-replicas-show-old-whois-together`).

**How it showed.** They reached only each other, and showed the record from before the edit.

**Cause.** Any peer's checkpoint counted as word that the disk is current, even that of a peer which had itself heard from nobody.

**Fix.** A peer says whether it is alone, and then counts for nothing. One of an earlier release does not say so, and counts as before.

**Test.** `TestOldDisksThatReachOnlyEachOtherAnswerNoRDAPOrWHOIS`.

**Cost.** If every replica restarts while no mirror and no quorum of witnesses answers, RDAP and WHOIS wait for one, even on current disks. Proven lookups go on.
