# The segment format

## The problem

The standard history's entries take 237 bytes a change, seals included, because each carries its context, holder and
key whole. 600 million changes would be 142 GB. The limit is 115 bytes a change and the goal 95, of which signatures
and state roots alone take 71. Replay must decode in far less time than a signature takes to check, and a proof must
not cost a large read.

## What was built, and measured

The first format (the commit "Add the tree arithmetic, segment files and the log store") stored entries whole. The
second (76b08df) stores them column by column, with one dictionary of (holder, key) pairs for each 2^20 entries.

All figures are from segment 18 of a history generated at the full shape (600 million changes, 30,000 holders), on one
core of a shared Zen 5 machine at a load of about 3. Sizes are exact. Times are single runs, and repeats differed by up
to 1.5 times, so they show only that no option is slow.

| Entries a block | Zstandard level | Bytes a change | Encode | Decode | One tile |
|---|---|---|---|---|---|
| 256 | default | 97.7 | 1.2 µs | 0.18 µs | 54 µs |
| 1,024 | fastest | 95.4 | 0.9 µs | 0.23 µs | 194 µs |
| 1,024 | default | 94.7 | 0.8 µs | 0.14 µs | 201 µs |
| 1,024 | better | 94.7 | 1.3 µs | 0.14 µs | 126 µs |
| **2,048** | **default** | **93.7** | 1.1 µs | 0.12 µs | 182 µs |
| 4,096 | default | 92.9 | 1.3 µs | 0.12 µs | 310 µs |

1,024 met the goal by 0.3 bytes, which another seed could undo. 2,048 (82e97c7) leaves a margin, and a flipped bit in
a compressed column spoils half as much as at 4,096. The other rows are one constant or option away from that commit.

| Where the 93.7 bytes go | |
|---|---|
| Signatures, state roots, contexts | 70.9 |
| Text of fields (about 30 bytes as written) | 13.9 |
| Ranges | 3.7 |
| Dictionary, and references to it | 1.4 + 1.6 |
| Bodies of changes to holders and holdings | 1.5 |
| Operations and field names | 0.5 |
| Stored hashes and tables | 0.2 |
| Stamps | 0.02 |

Two cautions. The stamps are nearly free only because the generator's signers have always seen the last seal and count
from 1; real signers that lag, or take their numbers from a clock, will cost some bytes more. And the text is the
generator's, so real text may differ either way. With 1,000 holders the same format at 1,024 took 91.8 bytes, so a
small history flatters it by about 3.

Hashing, at 0.36 µs an entry for a leaf and a node, now costs three times as much as decoding.

## The last byte

The whole history of 600 million changes took 95.7 bytes a change, more than its early segment 18. Each column of one
late chunk (60 million changes, 4.4 million records) was then compressed at each level. Only the text gained:

| Level for the text | Bytes a change | Encode | Decode |
|---|---|---|---|
| default | 15.67 | 0.5 µs | 65 ns |
| better | 15.75 | 1.1 µs | 33 ns |
| **best** | **14.73** | 3.1 µs | 37 ns |

The format is the same. Sealing runs in the background, and the encoder's tables take some tens of MB while it does.

## Wrong guesses

- The dictionary was expected to take about 3 bytes a change. It takes 1.4.
- The level "better" was expected to shrink the text. It changed nothing, and "best" was not tried until later.
- A dictionary of words for the text was planned in case the goal was missed. It was not needed, and was not built.
- Blocks are counted in entries, on the assumption that entries are small. An import of 4 million records in entries
  of 64 KiB made one chunk of 435 MB, and a replica that served it to a peer peaked at 10 GB. Checks now read a block at
  a time and four bundles are cut at once, but a block of the largest entries still takes 134 MB to read.

## Decisions that were reasoned, not measured

- **No checksums in segments.** Every reader must hash entries against a trusted tree anyway, since the attacker can
  recompute a checksum. Tails and the tree file do have them, because they are what a node believes.
- **Sealing replaces the segment for each chunk.** That writes each byte about eight times, at most some 85 MB every
  half minute at peak load. In return there is one kind of sealed file, and the tail that a start must read and hash
  stays under 65,536 entries. Separate chunk files, merged later, would write less and need a second layout.
- **One dictionary a segment.** A damaged word spoils every entry of that signer in the segment, which for a busy signer
  is most tiles. Other copies cover for it. A dictionary for each chunk would repeat most keys many times.
- **A limit on expansion.** A block may not claim more than 32 times its size, so a hostile file cannot make 32 readers
  allocate gigabytes. The writer stores a block plain if it would compress better than that.

## How a chunk is sealed, at release 0.14.0

A node appends a chunk to a segment, syncs it, and then fills its slot in the header. For any other change it replaces the file. It first ends any hard or symbolic link, so copies may share a segment. It has no checksums.

A chunk is sealed in three durable steps: add it to the segment and read it back, replace the tree file, and remove
the tail. Chunks that the tree file does not count are ignored by their node.

## Reading damaged tails and packs, at release 0.14.0

After damage in a tail, a reader finds the next frame by trying each byte offset.

After damage in a pack, a reader tries each byte offset to the end of the file, and from there on takes a frame only if it matches
its hash. A pack with too many false frames to try counts as unread, and is never cut or rewritten.

## Background work at release 0.14.0

The state file is written anew once its patches outweigh the state, so it stays under about twice a plain snapshot, and needs room for one more meanwhile. A node that starts from a seed copies segments on a third of its cores. Nodes write hints when they seal or copy a chunk, add them to older segments in the background, and only ever replace that file whole. The daily check rests between segments, and checks the hints last. The index for history is built newest entries first.
