# The signed records decide an archive's epoch and holes

A tree file has a checksum, and whoever can write the file can compute that. A hole in it with the true hash leaves the root unchanged, so no checkpoint
shows it. `archive.Open` therefore takes the trust file, and derives the epoch and the holes from the records that verify under it.

The log's holes are brought to agree with the records' in two ways, and neither changes its size or root.

| The records | The log | What happens |
|---|---|---|
| Give a range up | Lacks an entry in it | It becomes a hole. |
| Give a range up | Has all of it | It stays. It may be the only copy. |
| Do not | Has a hole | The archive is incomplete. The hole goes once another copy proves what lies in it. |

Overwriting the log's holes with the records' lost. A record can be damaged on one disk, and its hole then looks false. In a tail, or across chunks, the hole's hash
is all that ties the later entries to the root, so removing it would cut off the rest of the log because of one flipped bit.

A seed or backup with a false hole is refused, although its entries may all be there. No program writes one, so it shows tampering that the operator must hear of.
