# With no mirrors, no node serves a certificate (open)

**Found by** a model acting as tester of recoveries, as a [lead](../leads-0.14.md). Another reproduced it. 0.13.0 shows it too.

**How it shows.** After a recovery of a registry with `mirror-quorum 0`, `certificate get` gets 404 from every replica, though the manual says that replicas serve it. `recover`, `certificate get` and the replicas' logs all advise `certificate publish`, which fails. The recovery's own file is whole.

**Cause.** Only mirrors take a certificate, and every other node fetches it from its peers.

**Test.** `TestKnownIssueWithNoMirrorsNobodyServesACertificate`.

**Untried.** No fix was built. The seed could carry the certificate, or replicas could take `/add-certificate`. One with no verdicts, copied by hand into a replica's directory as `certificate-2`, was soon served by another replica.
