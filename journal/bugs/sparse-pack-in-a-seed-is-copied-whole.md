# A sparse pack in a seed filled a new mirror's disk

**Found by** a model reproducing known issues.

**How it showed.** From a seed with a 1 TiB pack that took 4 KiB, a mirror wrote until its disk was full, and exited.

**Cause.** `Store.Merge` copied a pack unread if the node had none of that number, and `durable.Copy` wrote holes out as zeros.
A seed's state file went the same way, up to 64 GiB, and so did that of a directory being backed up.

**Fix.** `durable.Copy` keeps holes. That alone would have left the node a 1 TiB pack to read at each check, so `Merge` also reads
each pack, and takes only sound documents below the seed's size. Reading is not enough either: a true frame of 4 MiB of zeros
takes one block of a sparse file. Such a document is left, and the check fetches it from the seed if an entry names it. Taking only
named documents at once lost, since a seed need not hold the entries. The cost is hashing a seed's documents at the first start.

The test makes each file of a seed sparse in turn. Only the pack and the state took disk. `backup check` still hashes a sparse
file to its end, which takes time and no disk.

**Test.** `TestHolesInASeedsFilesTakeNoDisk`, `TestASeedsDocumentsThatMayBeHolesOrLieBeyondItsLogAreLeft`,
`TestADocumentOfZerosIsFetchedFromTheSeedIfAnEntryNamesIt`, `TestCopyOfASparseFileHasTheSameBytes`.
