# A node's restart hid the rest of its damaged tail from a recovery, which then cut saved updates

**Found by** a model tester (`record-restart-hides-a-damaged-tail`).

**How it showed.** One bit flipped in an early entry at the last mirror that had the latest rounds. After that mirror
restarted, `recover` offered a cut that left 20 of 51 saved records. The others lay intact in `log/0000000.tail.damaged`, inside a
given source. Three mirrors with one flipped bit each, at different places, never healed.

**Cause.** A node set a damaged tail aside "for a person", and no program read the file. A second damage wrote over it.

**Fix.** All of it is in the log store, which replicas, mirrors and followers share, but for the last point.

- The reader of a directory fills each tail from the files that were set aside, cut or renamed whole, newest first, within the
  same limits as for tails. A file that contradicts the tail is a branch that the node has left, and is passed over.
- A seed is read without them, since a node takes a seed's entries past its checkpoint unproven.
- A later damage goes to `.damaged-2`, and so on. Sealing a chunk removes those whose intact frames it holds.
- A catch-up that no copy can serve is tried again with the node's own files, and asks peers only for the damaged entries.
- A mirror keeps trying to refill. With one try, two of three mirrors healed: the third had asked before the others had.

Tails hold no documents, so no erasure is undone. Making each file a source of the audit's own was weighed and not built:
backups, workers and the nodes that fetch from a seed's directories would each have needed the same.

**Tests.** `set_aside_test.go` in the log store, and `TestMirrorRefillsFromAPeerThatWasShortAtFirst`.

**Cost.** Each damage keeps a copy of one tail until its chunk is sealed. A node that dropped unsaved entries may still show
them in its directory, until it writes others in their place.

**Still open.** A node serves only what it believes, and the protocol has no way to say that its disk has more.

- A recovery that has the node's URL and not its directory may still offer the cut: `TestKnownIssueANodesURLHidesTheTailThatItSetAside`.
- Nodes that each lack an entry after every peer's first damage do not heal each other, though a recovery from their directories
  has every entry: `TestKnownIssueLogsWhoseDamageInterleavesDoNotHealEachOther`.
