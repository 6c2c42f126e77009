# The scan: one pass over a stored chunk

## The problem

Apart from signatures, 0.3.0 spent about 550 ns a change before any rule ran: 49 on Zstandard, 221 on
SHA-256, and 278 rebuilding, parsing and handing over. It rebuilt a whole chunk, 14 MB, and then read it
from memory again to hash and to parse it. The parser only found again what the columns had just said.

## What is built

`segment.Walker` rebuilds 512 entries at a time, which stay in the cache. It hashes their leaves where they
lie, and says of each ordinary record change what parsing would find. The scan hashes their IDs from the same
bytes, queues the signatures and writes the tuples. Nothing leaves the scanner until the chunk's hash is the true one.

- **One decoder.** Reads and walks share it. The decoder of 0.3.0 stays in the tests as its reference.
- **The parser still decides.** It judges one sample of each form. What is left to check is each range, the
  length of the fields, and the text, once for the block. An entry that fails any of these is parsed.
- **A record change without a form stays whole**, where the plain scan makes it a tuple: the dictionary may have
  no word for its holder and key. That takes over 16 fields, or over 250 forms in a block. Shards treat both alike.
- **Memory is bounded before the proof.** A walk gives up past 8 MiB in a block, 64 MiB in a chunk or 131,072
  signatures. The plain reader then takes that chunk.

## What each step gained

These are from a Zen 5 virtual machine with two or three runnable threads a core, so they are about 1.5 times
those of a quiet core, and single runs differ by 20%. Each is the median of seven runs in turn of `BenchmarkScan`
with signatures known, and so without IDs, on segment 40 of 60 million changes, with 32 shards. Differences
under 50 ns are within the noise.

| Processor ns a change | AVX-512 | AVX2 | Plain build |
|---|---|---|---|
| 0.3.0's decoder and hashes, then the plain scan | 1,084 | 1,149 | 1,296 |
| With the new hashes, still copied through a queue | 1,055 | | |
| With the new decoder | 922 | | |
| One walk that parses no record change | 624 | | |
| Text checked in one pass, fewer branches, shorter rounds | 507 | | |
| Signatures and the shards' memory fetched ahead | 444 | 564 | 693 |

SHA-256 by itself, old and new in turn in one process. Each pair is the quickest hundredth of 1,200 samples,
which is a quiet core, and then the median.

| ns for one hash | ID, 149 bytes | Leaf, 229 bytes | Node |
|---|---|---|---|
| AVX-512: 0.3.0 | 71, 98 | 87, 119 | 47, 66 |
| AVX-512: now | 54, 67 | 69, 85 | 27, 32 |
| AVX2 and the SHA instructions: 0.3.0 | 101, 144 | 131, 180 | 66, 97 |
| AVX2 and the SHA instructions: now | 97, 129 | 126, 161 | 58, 76 |
| Plain build: 0.3.0 | 188, 214 | 233, 261 | 147, 166 |
| Plain build: now | 151, 172 | 192, 218 | 108, 124 |

| Smaller steps, from profiles or their own benchmarks | Before | After |
|---|---|---|
| Text: `utf8.Valid` and a pass for controls, then AVX2 for short characters with an automaton behind it | 47 ns a change | 4 |
| Writing tuples: nothing fetched ahead, then each shard's next bytes cleared first | about 80 | 48 |
| Building entries: the signatures touched in a loop of their own | 9.4% of a whole scan | 8.2% |
| The rounds: shift counts read from memory, which frees two of Go's 15 registers | 18.1 ns a block, busy core | 17.3 |
| The rounds: `d` added early and taken away again, which shortens the chain | 13.3 ns a block, quiet core | 12.2 |

The plain build pads each message itself and reads the hash from the library's saved state. That relies on the
state's format, which the tests of `multihash` would show to have changed.

## Wrong guesses

- The text looked too short to matter. With accents in most names, `utf8.Valid` cost half as much as Zstandard.
- Mispredicted branches looked like the cost of writing tuples. Most of it was stores that missed the cache, in 64
  streams. Clearing a fixed amount once a block cured only part: shards are uneven, and the verifier evicts it.
- Keeping the schedule's last two words in registers spills the state, and loses 3 to 13%.
- For the SHA instructions, filling sixteen rows before hashing any gained nothing measurable. Writing out the rounds gained 10%.
- Indexing the schedule, and not slicing it, made the compiler compute every address apart: a quarter more instructions.

## What is left

From one profile of a whole scan with hints on the busy machine, in which signatures took another 560 ns.

| ns a change | Now, busy core | Floor, quiet core |
|---|---|---|
| SHA-256: ID, leaf and node | 205 | 71 |
| Zstandard | 96 | 45 |
| Reading the columns and building entries | 130 | 16, with the next row |
| Tuples, other changes and the verifier's queue | 100 | |

Two threads on a core already keep its vector units nearly full in SHA-256's rounds. Two thirds of Zstandard's
time is the text. Storing the columns of numbers plain would save about 15 ns on a quiet core and cost 1.3 bytes
a change, which is no gain where the disk is the limit.
