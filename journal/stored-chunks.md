# Moving chunks as they are stored

**Problem.** A replay took entries from a reader that decoded and hashed them, and a node's came as tiles, which the node
decoded, hashed and compressed again. With only mirrors left a recovery took 3.2 times as long. Stitched chunks were all
held in memory until the seed was written, and a new replica took 73 times as long as the recovery to hold the log.

**Design.** One fetcher (`internal/archive/stored`) gets stored bytes from directories and nodes for whoever proves them: the
scan, or a node that refills. A node serves byte ranges of its files with `sendfile`. A source is only two calls, an index and a
range, so disks and nodes share all the rest. An API by chunk would save a round trip a segment, but the dictionary and the chunk
must come from one version of one file, and reading ahead hides that trip anyway.

All figures are from a 32-core machine under a load of 40 to 130, so processor time is the measure, and wall times are rough.

## Each lever by itself

`verify --log` of 15 million changes, two runs in turn, in seconds of processor time. The reader rows have no hints.

| Source and way | Verifier: user + system | Mirrors |
|---|---|---|
| Cold directory, by the reader | 44.2 + 3.1; 43.7 + 3.2 | |
| Stored, without hints | 38.8 + 1.3; 38.4 + 0.8 | |
| Stored, with hints, through the page cache | 31.3 + 2.5; 31.9 + 5.8 | |
| The same by direct reads (kept) | 30.3 + 1.3; 32.0 + 6.1 | |
| The same without asking for huge pages | 30.0 + 1.2; 32.1 + 4.7 | |
| Three mirrors on loopback, by tiles | 57.8 + 12.6; 60.0 + 16.4 | 89.5; 83.8 |
| The same as stored (kept) | 32.2 + 2.1; 32.0 + 5.3 | 1.3; 1.2 |
| A directory without hints, and mirrors with them | 31.9 + 3.5; 31.4 + 2.1 | 0.3; 0.3 |
| A directory with false hints | 38.5 + 3.7; 39.0 + 3.2 | |
| The same, and mirrors with true ones | 32.5 + 3.5; 32.7 + 2.2 | 0.3; 0.2 |

System time is mostly new pages, and its noise here is larger than the gain of direct reads. They are kept because earlier trials
measured 7 ns a change against 11 to 185, and because they leave a replica's page cache alone. Advice on huge pages shows no gain,
since a replay's heap already has it. It is there for nodes that refill.

## The fetcher alone

6.4 GB, with 32 takers that sleep 100 ms a chunk in spans of up to 8, so the floor is 3.2 s. A distant node sleeps 50 ms for a
request, and 50 ms more for each 3 MiB.

| Source | Seconds | Processor time an entry |
|---|---|---|
| Disk, with takers that do not sleep | 1.5 (4.4 GB/s) | 19 ns |
| Disk, not read ahead; read ahead | 3.63; 3.36 | 29; 21 ns |
| Three nodes on loopback | 3.48 | 110 ns, both ends |
| Three distant nodes, not read ahead | 7.4 | |
| The same, with 2; 10; 18 spans announced | 4.8; 4.2; 4.0 | |
| One distant node, with 18 | 4.8 | |

So the replay announces a span for every two scanners. We guessed that most of the 0.8 s that remains was the window opening too
slowly, but opening it twice as fast changed nothing. With real processes on 8 cores, and a proxy that adds 50 ms and has a window of
4 MiB, `verify --log` took 5.3 and 5.0 s from one mirror and 5.6 and 4.8 s from three, against 4.4 and 4.3 s from a directory.

A second source is asked only after a multiple of its own usual time, because on a full link every request is slow, and a fixed
timeout would ask for everything twice. A directory with damage keeps its place, so that the findings list all of it. A refusal by
the scan is never called damage until a reader agrees, since the scan also declines true chunks that are very large.

## Every copy is damaged

`export` of 6 million changes from two copies, each with one flipped bit in every chunk: user seconds, and peak MiB.

| Damage | 0.3.0 | The reader keeps its chunk's copies; blocks are mixed | Tiles and entries too, by the encoder | The same, stored whole |
|---|---|---|---|---|
| None | 25; 3,000 | 12.5; 2,000 | | |
| In different blocks | 70; 9,900 | 18; 2,450 | | |
| In the same block | 250; 12,100 | 45; 6,000 | 19.5; 4,030 | 19.3; 2,590 |

The stitching reader cached three chunks' copies for 32 cores, so each core kept reading the others' out. It now holds its own.
Comparing stored bytes is cheaper still, as only the disputed blocks are decoded. Encoding a stitched block properly meant loading
the dictionary into maps for each chunk, whose garbage cost 1.4 GB.

Stitched chunks are written as they are proven, and linked into the seed. In a recovery of 6 million changes with damage in different
blocks, the peak was 2,637 MiB against 2,272 for a clean one. For 0.3.0 it was 3,836 against 726.

### With ten copies, and other damage

Those trials had two copies. The drill's `every-chunk-damaged` has ten, and took 8 times as long as the standard history. We guessed
that its damage was of a kind that the comparison could not mend. It was not: only four copies were compared, and each of the other six
cost a proof that failed, and then a reader to confirm the damage.

So comparison gave way to hashing the first copy, which costs about a tenth of a proof, and finds its wrong tiles whatever the others
hold. Each further copy is shown once and let go. `recover` of 20 million changes, each step added to the last:

| Step | Processor seconds | Peak GiB |
|---|---|---|
| Before | 571 | 13.7 |
| Gaps are filled copy by copy, from the sources that helped last time | 187 | 7.2 |
| Readers mend that way too, and nodes inside a chunk are proven by stored hashes | 111 | 3.0 |
| The seed's files are hashed on all cores, which cut that wait from 1.9 s to 0.2 or 0.3 | 114; 118 | 3.0; 3.1 |
| The standard history | 87; 90 | 2.8; 2.7 |

Asking every source for every chunk would keep the list of damage complete, and stitch no chunk that some source holds whole. But it read
13.8 GB against 5.2, and `--scan` gives that list.

Release 0.10.0 still decoded each such chunk three times: to find its gaps, to prove the mixture, and to check it for the seed, the last on eight cores at most.
Now only the blocks on which the copies differ are hashed, and the proof finds any damage that they share. One such failure ends that guessing, or an intruder could have every chunk proven twice. The seed's check goes by a fingerprint, on every core.

| `every-chunk-damaged`, in turn | Processor seconds: 5 million changes on 4 overloaded cores | Seconds: 20 million on 32 quiet cores |
|---|---|---|
| 0.7.0 | 21.5, 14.5, 16.9 | 7.65, 6.94, 7.38, in 2.7 to 2.9 GiB |
| Before | 18.6, 15.4, 13.8 | |
| Only the differing blocks (e92a2b60) | 14.3, 14.2, 13.0 | |
| Also the fingerprints (766d2bde) | 12.0, 13.9, 14.4 | |
| All of d055112e | | 4.38, 4.36, 4.77, in 3.8 to 3.9 GiB |

Each step's own gain is within the noise of the first column. The second is 0.59 of 0.7.0. Why it takes a gigabyte more was not looked for.

Other damage, to 4 million changes, half of the copies in one place and half in another. The first two columns are the replay of an `export`
from two copies, in user seconds. The others are `recover` from ten, in processor seconds and peak MiB. One run each.

| Damage | Compared | Hashed and filled | `recover` | Also tiles from mended chunks, and no second encoding (kept) |
|---|---|---|---|---|
| None | 17 | 17 | 32; 1,925 | 30; 1,882 |
| A flipped bit in every other block | 29 | 23 | 41; 2,401 | 38; 2,204 |
| Eight entries of a tile, by turns | 62 | 26 | 36; 2,280 | 40; 2,255 |
| Scattered words of the dictionary | 61 | 29 | 68; 3,151 | 51; 2,872 |
| Its first words | 200 | 25 | 130; 2,599 | 47; 2,212 |
| A sector of it | 180 | 30 | 131; 3,095 | 52; 2,223 |
| A tile's hash, and a block | 63 | 26 | 47; 2,341 | 49; 2,219 |

Only the words that a chunk uses get mended, so the chunks of one segment disagree on the rest, and most were encoded again to be stored.
Now only the blocks that would read differently are. And one proof inside a tile, for a witness, still took the stitching search, which
then asked the witnesses for landmarks.

The same drill found a false point of departure. Within the chunk where a copy departs, bisection hashed entries and ignored the stored
hashes of tiles, so a flipped bit 7,974 entries earlier was named as the rewrite. Smaller drills had missed it by luck. We thought that damage in the very
tile of a rewrite could not be told from it, since no stored hash is finer. It can: the tile's hash was made before the damage, so it fits
again once the entries up to the last damaged one are replaced with the true ones, and there are only 256 places to try. If none fits,
rewritten entries are damaged too, and the point is reported as not exact.

## Refilling

A node used to copy a directory's file unchecked and check it later, at a quarter of one core, or to fetch tiles and encode them
again under the lock that sealing needs. Now it proves each chunk on its way in, in one pass that also finds the documents, and takes
the lock only to commit. A new replica held 15 million changes, with hints and documents, 9.1 s after its start on 32 cores and 11.3 s on 8,
from three mirrors' URLs. That includes the 3 s for which it first rests. The recovery took 5.7 s. A fifth of its processor time is the
kernel clearing pages for the page cache, which direct writes would save.

At 30,000 lookups a second on 8 cores, p99 was 84 and 36 ms during the refill, and 12 to 41 ms after it. The machine's load was over 100,
so that neither shows nor rules out a cost.

The daily check mends hints by decoding with them, and makes them again only if that takes a square root too many.

## The rules of reading at release 0.9.0

Audits, recoveries, exports, `verify --log`, backups and nodes that refill all take whole chunks as their sources store them,
and prove them by their hashes. A partial chunk, one with a hole, and one that no source stores whole come tile by tile instead.
So does everything from a node that does not serve `/archive/segments/`. Tiles take about four times the
processor time, for both ends together.

| Matter | Rule |
|---|---|
| Which source | Directories before URLs. Of the directories on one device, the first that holds the chunk. Different devices, or URLs, share the work by their speed. |
| Disks | Up to 16 reads at once, which bypass the page cache where Linux and the file system allow it. |
| The nodes of an audit, recovery, export or `verify --log` | They are read as one. Each sends its segment's header, and one the dictionary. Three chunks are under way, or as many as the link carries in 3 seconds, the oldest first. If a node fails, or is 8 times slower than another for 2 seconds, the other goes on from the same byte. After a false chunk they are asked one by one, and the liar is left out. |
| Nodes, one by one | 4 chunks at once at first, and up to 64 while each takes under a second. |
| A reply that breaks off after 256 KiB or more | The same node is asked for the rest, since servers limit the time for one reply. |
| A slow source | After 1 second (5 for a disk), another source is asked for the same chunk. If that one usually takes longer, the wait is three times its usual time. |
| A source that was overtaken, or a node that failed or lied | It is asked last for 10 seconds, then for 20, and so on up to 10 minutes. A node that takes over 10 seconds for one request is not asked at all in that time. |
| Hints | From any source that has them, and from another once they prove false. A chunk waits at most 25 ms for hints from a node. |
| Every copy is damaged | The first copy is hashed, and the others fill its gaps one at a time: blocks, entries, dictionary words and hashes of tiles. Once a chunk was whole in no source, the next are asked only of the sources that helped, and one in 64 of all. So a chunk may be stitched that a later source holds whole, and only `--scan` lists all the damage. A much slower search takes over where a tile has over 4,096 mixtures, a block uses over 6 disputed runs of words, trying words has decoded 256 MiB, or a copy's hash of the chunk is false. It also does for a copy with a block of over 1 MiB stored or 8 MiB decoded, or with over 128 MiB of entries. An audit writes each stitched chunk of up to 128 MiB to `stitched/` in its directory, so it needs room for them. A recovery moves them to the seed. |
| A chunk cannot be mended whole | Its other tiles are still mended, around what was given up too. Each copy is then also read under the other copies' headers and block tables, and under a table measured from its own blocks. Up to three copies take turns as the first. |
| Memory | 8 MiB for each chunk read ahead: one a core and 12 more, twice that from nodes, and at most a sixteenth of the memory allowed. Chunks of over 18 MiB, as an import has, are read ahead up to 512 MiB. |

A directory's own copy leaves out chunks that workers read, that were stitched, or that have a hole or over 128 MiB of entries. Nothing is dropped from it to make room.

A read, a repair and a catch-up ask one peer first, and the next one too after a second for each tile, up to 15. A peer's request may take 15 seconds,
which doubles whenever it runs out, up to 20 minutes. A document, a record or a list of verdicts may take 30 seconds, and one more for each 16 KiB from any of the peers that are asked.
A list of verdicts is cut off at 64 MiB and 384 bytes an entry, unless a second node has one as long.
A tile whose connection breaks is asked for again while others come. The log takes new entries while a repair waits.

Documents are fetched a pack at a time, from one source at a time. A node that brings less than an eighth of what is left
in a second goes to the back of the queue, and its next turn is twice as long, up to 8 seconds. One that brings under 16 KiB
in 8 seconds counts as unread, and is not asked for a minute.
