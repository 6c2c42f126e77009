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

**What that left.** A node served only what it believed. So a recovery with its URL and not its directory could still offer the cut, and
nodes that each lacked an entry after every peer's first damage did not heal each other.

**The second fix.** A node also serves its whole disk, as a second tiled log under `/log/tile/disk/`. Whoever opens its URL as a copy asks
`/log/stranded` beside the other first requests, and reads that log if it is longer, with the list of its damaged entries, as from a directory.
A catch-up asks it for the entries that a peer's log lacks. Older nodes answer 404, and behave as before.

The first attempt only had the node say that its disk has more, which made it an unread source. That passed the known issue's test. But a
recovery offers to give up nothing while a source is unread, so one entry lost at every mirror would have taken `--skip-mirror` for each. It was not committed.

**Tests.** `TestARecoveryReadsByURLWhatMirrorsHaveBehindADamagedEntry`, `TestANodesURLShowsTheTailThatItSetAside`, `TestNodesWhoseDamageInterleavesHealEachOther`.
