# With no mirrors, no node serves a certificate

**Found by** a model acting as tester of recoveries, as a [lead](../leads-0.14.md). Another reproduced it. 0.13.0 shows it too.

**How it shows.** After a recovery of a registry with `mirror-quorum 0`, `certificate get` gets 404 from every replica, though the manual says that replicas serve it. `recover`, `certificate get` and the replicas' logs all advise `certificate publish`, which fails. The recovery's own file is whole.

**Cause.** Only mirrors take a certificate, and every other node fetches it from its peers.

**Fix.** If the new epoch has no mirrors, `recover` puts the certificate in the seed, and a replica takes it from there as it starts. Running it again adds it to an earlier release's seed. With no mirrors, each message now advises copying that file, and `certificate publish` says why it cannot help.

**Cost.** Such a recovery reads its verdicts once more before writes resume. A replica of 0.13.0 ignores the file, but fetches it from an upgraded peer.

**Left.** The seed has only its own recovery's certificate. An earlier one must be copied by hand, as the manual says. To take those from the sources would mean reading more of an intruder's disks while writes are stopped.

**Test.** `TestWithNoMirrorsTheReplicasServeTheCertificate`, which was the known issue's.
