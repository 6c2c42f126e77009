# One unsigned statement cost a node 3 GB

**Found by** a model acting as tester of the cosigners.

**How it showed.** 32 MiB of one-letter lines, posted to `/epochs` or sent as a witness's reply, ended a witness, a mirror or
the leader.

**Cause.** Every line got a 56-byte value before any was looked at. Well-formed lines cost much too: a list of empty contacts
allocated 12 GB.

**Fix.** Nodes hash a statement's raw lines in constant memory, and parse it only if the trustees signed that digest. Capping
each kind of line would not have been enough, since a ruling's lists have no limit but the file's. For all other readers, a
file has limits on lines and on JSON values that no real record can reach.

**Test.** `TestUnsignedStatementIsRefusedUnparsed`, `TestJunkStatementTakesBoundedMemory`,
`TestSignedBundleIsParsedAsByAnyone`.
