# A state costs what changed

## The problem

Three costs grew with the records. A replica wrote its whole state every 200,000 entries, which came to 6.4 kB of disk
writes a change at 4 million records. One that lagged fetched the whole state, and again if that fetch had left it behind.
And a recovery sent the whole state to its new replicas while writes were stopped.

All figures are single runs on a shared 32-core machine under a load of 20 to 90, so trust the bytes more than the times.

## The grain

The design said to store and send the subtries that differ. But changes are scattered. For 100,000 edits among 4 million
records, in a snapshot of 960 MB:

| Unit | Even traffic, MB | Zipf, MB |
|---|---|---|
| The trie's packs of 16 KiB that differ (counted, uncompressed; not built) | 520 | 277 |
| Subtries of 2 KiB (the same) | 85 | 37 |
| **Changed keys, found by a fetch**: asked and answered | 6.6 + 14.8 | 4.0 + 6.9 |
| **Changed keys, as a patch** | 9.7 | 4.1 |

The last two are compressed, by about 2.3 times, and are from `go test ./state -run - -bench Difference -records 4000000`. At 1 million records they are 4.1 + 14.1
and 9.3 MB. So the unit is the key, and subtries' hashes only find the keys. Shards need no agreed boundaries either, since a snapshot's blocks can be cut anywhere.

## On disk

| Option | Why not |
|---|---|
| Packs stored by hash | Over half of the file changes for each 100,000 edits, and it needs a collector. |
| Snapshots less often, with the log as the patch | 400 B a change means replaying half as many entries as there are records: about 4 minutes at 20 million, by arithmetic. |
| Patches in files of their own | Every copy, backup and clone would have to take a consistent set of files. |
| **Patches appended to the snapshot, whose header states the last root** | Chosen. Whoever copies the one file from front to back gets a sound state. |

The writer keeps only the changed keys. Keeping the last saved state for a later comparison would hold every pack that has been
copied since: up to 13 kB a change.

Bytes that one replica wrote for each change (`write_bytes` of its process), at 15,000 updates a second in hundreds:

| | 1M records, even | 1M, uneven | 4M, even | 4M, uneven |
|---|---|---|---|---|
| 0.8.0 | 2,970 | 2,910 | 6,410 | 6,360 |
| Patches alone | about 1,920 | | | |
| Patches, and chunks appended to segments | 880 | 680 | 700 | 670 |
| The replica's processor seconds, 0.8.0; now | 154; 165 | 148; 169 | 108; 114 | 114; 111 |

The runs had 1.5 and 1.0 million changes. Only the first column had a rewrite of the whole file. In the long run the others add up to about 200 B, at any size.
The two builds also differ in their write path, so the last row shows only that no large gain or loss is there.

**The guess that the snapshot was nearly all of it was wrong.** With patches the state took 250 B, and the rest 1,670. Each sealed chunk wrote its
segment anew, which is eight times the segment's size, and more for one that holds an import. Sealing now appends. Most of what is left
should be each entry in Raft's log and in the tail, so 400 B would need one log in place of those two.

### Loading patches

| 4 million records, 6 cores: wall and processor seconds | No patch | Half the most | The most: patches as heavy as the state |
|---|---|---|---|
| Apply them to the built trie, in ranges on all cores (f6f85755) | 0.7; 3.4 | 6.2; 17.4 | 9.7; 22.1 |
| **Merge them into the snapshot's blocks** (111c4da9) | 1.1; 3.1 | 1.3; 7.1 | 3.7; 6.0 |

The first needed no seeking, but copied each pack once a pass. At the most patches the file was 1.4 times a plain snapshot.

## Over the network

A patch needs the receiver's exact state at the sender. A peer has long dropped that, and a recovery never had the suspect's.

| Option | Why not |
|---|---|
| Send a summary of all own subtries, and get the rest in one trip | The summary grows with the records, and nothing can be checked before the end. |
| Ask for proofs, some levels at a time | Each sibling costs 32 bytes, though the asker has nearly all of them. |
| **The same, but the asker sends 4 bytes for each piece that it has** | Chosen. Each answer is checked against a proven hash. A collision costs one more question. |

The first two were reasoned about, and not built. The fetch above took 2.9 s of one core for both ends, and 1.3 s at 1 million records. Fetching all 4 million took 4.2 s.
A replica's choice between replay and fetch takes a replay as 20 µs an entry on one core, and a fetch as 3 µs a key on several. Those are rounded guesses from these figures. The link's speed it measures, on the entries.

| 1 million records, three replicas of two cores, one machine | Until healthy |
|---|---|
| 300,000 entries behind | 2.5 s, with one fetch |
| An empty disk | 5.7 s; 5.2 s for a replica of 0.8.0, which takes the whole |
| Frozen for 30 s at 10,000 updates a second | 200 for 5 s, then 503 for 6.5 s |

Replicas of 0.7.0 and 0.8.0 caught up from new peers, and a new one from peers of 0.7.0. A narrow link was not tried.

`time-reads.sh lagging` counts all that a replica receives, entries too, with a million records. 300,000 updates behind, it took 63 MB in each of three runs, in turn with 271, 269 and 269 for 0.7.0.
From an empty disk it took 228, 208 and 208 MB, against 345 each time. No update was sent meanwhile.

## New replicas

Differences cross the operator's link once for each replica, and the whole state only once, since the replicas pass it around. So the sender
gives up a fetch at about the cost of the whole, and sends that. In 0.9.0 a false hint therefore cost up to twice the bytes of none. Now the sender first
sends the key and 4 bytes of the hash of some 256 random leaves, and a replica that lacks too many refuses at once. A hint that is false in about the share where the two ways cost the same can still pass that test and use up the budget.
With the trustees at hand, any hint also keeps the sending from overlapping the build.

Release 0.9.0 sent the hint only if it fenced first. A mirror has no state, and an old replica gives its own only to its peers, so there is a hint only if a replica's disk or a backup is among the sources.

| Run | The state, after the trustees' last signature |
|---|---|
| `bench incident --prepared`, 1 million records | 1,406 bytes and 0.04 s. The replica served 1.7 s after the signature, of which opening the epoch took 1.4. |
| `bench recover --replicas delivered`, 500,000 records, with a hint | 49 kB for each of five replicas. The seed was delivered after 1.9 s, and after 3.0 s with no hint. |

The drill's hint is the state at the head, as after a clean stop. That of a killed replica is up to 200,000 entries older.

## Founding, import and export

| 4 million records: peak GiB | 0.8.0 | 0.9.0 | 0.9.0, at the pace of a large heap |
|---|---|---|---|
| `init` from a manifest | 5.65 | 2.34 | 1.24 with `GOGC=20` |
| `import` of a dump | | 3.31 | 2.47 with `GOGC=20` |
| `export --format rpsl` | 3.71 | 2.35 | 1.52 with `GOMEMLIMIT=1600MiB` |

A founding puts its trie away as bytes after each 4 MiB of the import, for a sixth more processor time. It and the import set that pace themselves above 2 GiB. Both still held the whole manifest, and
the import sorted all objects in memory. The export's gain is the replay's own.

## The exchange, in version 1

| POST | Reply |
|---|---|
| `/state/1/offer` | The checkpoint and seal of a state that the node now keeps: for 30 s after each request, and 10 minutes at most. Callers share one state for up to a minute. |
| `/state/1/parts?root=HEX` | Answers to the body's first questions, in one Zstandard frame. 410 if that state is no longer kept. |

A body of up to 1 MiB is the byte 1, then questions. A question is a pair. Its key is a prefix, and its value is a depth byte (0 to 8) and then
*fingerprints*: the first 4 bytes of the hash of each *piece* that the caller has under the prefix. The pieces are the subtrees
at that depth, and the values above them, each hashed as a leaf. Depth 0 says that the caller has nothing there.
An answer lists the node's pieces under the prefix in key order, each after a `uint`:

| `uint` | Piece |
|---|---|
| 0 | None: the answer ends. |
| 1 | A pair. |
| 2 | A subtree, as a pair of its key and its hash. The caller asks for it next, unless it has it. |
| 3 + n | The caller's piece n. |

A reply holds at most 8 MiB. After an answer with the wrong hash, or an empty one, the caller asks again alone, at depth 1 and with no fingerprints.
That reply may be 1 GiB longer, and if it is wrong too, the source has lied.

### Streaming them

The real commands on 8 cores, in single runs, on records from `populate` (175 bytes each). The dump is their RPSL export. Temporary files were on a RAM disk, and are not counted.

| Peak GiB, before and after | 1 million | 4 million | 8 million | 20 million, extrapolated |
|---|---|---|---|---|
| `init` from a manifest | 0.79, 0.37 | 2.3, 0.51 | 0.67 | 1.2 |
| `import` | 0.69, 0.37 | 2.84, 1.28 | 1.52 | 3.5 to 4.5 |
| `export --format rpsl`; `delegated`, `jsonl` and `vrp` are within 0.1 | 0.95, 0.79 | 2.46, 1.79 | 2.68 | 5.5 |
| A replica, idle | 0.71 | 2.09 | 4.08, and 4.48 under 20,000 lookups and 2,000 updates a second | 9 |

The import of 8 million wrote no manifest. A smaller run like it was refused at the last check, for two fields that the load had added. At 1 and 4 million, and for LACNIC's files, the manifests are those of before.

- **The import** keeps fields in pages of a temporary file, and sorts 80 bytes an object. Two flags spare most passes from reading the fields. A chunk names the next by hash, so chunks are written unlinked, and a pass backwards keeps 32 bytes for each. It takes a quarter more processor time. Its peak is where the list of objects grows.
- **The founding** reads the chunks twice, and hashes them both times.
- **The export** had two causes, and the first guess, a tighter pace during the replay, made it worse: 2.9 GiB. The peak came after the replay, when the heap grew to twice the dead tables. One collection there ended that.
  And on a log of over a million entries, the collector was paused while the state was stored, though that makes more garbage than the tables take. At 2 million records and 12 million changes the replay's peak went from 2.1 or 2.2 GiB to 1.9.
- **A bound on the export's tables by default** would meet 4 GiB at any size, and was rejected. On a log that is only an import it is cheap: 8 million records took 1.3 GiB and 37% more processor time under `GOMEMLIMIT=1500MiB`.
  But with 2 million records and 12 million changes, that limit took 3.1 times the processor time, and 1 GiB took 4.9 times.
- **A replica** holds 395 bytes a record, which is 7.4 GiB at 20 million before any garbage. So 6 GiB needs another form of the trie in memory. Its garbage is now bounded by 1 GiB and not by 30%, which saves 1.2 GiB there by arithmetic. That bound starts above 8 million records, and was not measured. Both have [shrunk since](state-trie.md#smaller-packs).
