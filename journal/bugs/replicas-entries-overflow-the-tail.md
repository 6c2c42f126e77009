# A recovery was refused on a file of its own that it could not read back

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** A copy lacked one block, 114,000 entries of 1.9 KB before the head, which a replica supplied. `recover` wrote an `open-round/tail.json` of 286 MB, and refused because that source was not read.

**Cause.** `tail.Of` bounded the raw bytes, and `tail.Read` the base64, by the same number. [Asking the replicas for saved entries](replicas-not-asked-for-saved-entries.md) brought such sizes within reach.

**Fix.** `tail.Of` counts the bytes of the file. Past the bound nothing is written, and the recovery goes on as for older entries: a replica as a `--source` supplies them.

**Test.** `TestEntriesThatOverflowTheFileOnceEncodedAreNotTaken` in `internal/provenlog/tail`.
