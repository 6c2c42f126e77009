# Replicas ignored the trust file's address of a cosigner whose URL an upkeep had once changed

**Found by** a model acting as tester of disks and restores.

**How it showed.** Two mirrors moved for a second time. The trust file had their addresses, and the replicas still called the old URLs, so writes stopped.

**Cause.** An address gives way to a URL that a record outside the file changes. A node builds its chain again from the founding, and `Chain.Extend` took every record for one outside the file.

**Fix.** A parsed chain remembers its file's records, also when it is cut short. So the address stands whether the record comes from the disk, a seed or a peer, for every kind of node.

**Tests.** `TestAddressOutlastsTheRecordsOfItsOwnFile` in `trust`.

**Cost.** None.
