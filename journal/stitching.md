# Stitching a log from copies that are all wrong somewhere

**Problem.** Recovery knows only the head's size and root. To check a chunk of 65,536 entries on its own, in the worker that replays it, it needs that chunk's true hash, and so the hashes of all the others. Every copy's stored hashes may be false, and the drill's `no-good-copy` attack leaves no copy whose hashes lead to the head: each has its own entry altered and rehashed, and eight of ten share one more.

**Design.** Top down. A node whose hash is proven is split by finding a guess for each child such that the two hash to it. Guesses come from stored hashes, from entries, and from pairs of guesses below. Effort rises only on failure: one source; each source whole; mixtures; pairs of sources; rehashing disputed chunks; rehashing everything. In the usual case that is one pass over the stored chunk hashes, and each chunk is then read and hashed once, in the buffer that replay parses.

Mixtures are exponential in the number of disputes, so a node keeps the likeliest. That order is the only place where numbers of copies count, and it proves nothing.

**What was tried.** Counts are histories whose head was not proven although every entry was in some copy, from `go test ./internal/audit -run NoGoodCopy -seeds N` (2,000 changes each).

| Search | Failed |
|---|---|
| Rank by fewest switches of source, plus the one plurality guess (commit dd8e2ba) | 90 of 100 |
| Rank by switches and by dissent in turn | 92 of 100 |
| The same, then every pair of sources on its own | 0 of 100 |
| Dissent counted from each node's best guess, 128 guesses kept, no pairs | 0 of 200 |
| That, and pairs (kept) | 0 of 200; 0 of 24 at 100,000 changes |

The first version passed its unit tests, which had at most six copies and no foreign one. The wrong guess was that the search was simply too narrow, and pairs were added to widen it. They worked, but hid the real fault, which showed only when the variants were measured for this page: dissent was summed over a subtree, so a wholly foreign copy, overruling the others once, outranked the truth, which settles many disputes.

Pairs stay because they cover a case that ranking cannot: two nearly good copies among many that share thirty wrong entries. `TestTwoGoodEnoughCopiesAreFoundAmongManyBadOnes` fails without them.

**Reading less.** At first any hash inside a chunk read that chunk from every source. With ten copies of 12 million changes, checking two old backups' checkpoints took 0.3 to 0.4 s of the time that writes were stopped. The first source is now tried alone. From the last fence answer to the head went from 0.84 s to 0.37 s, one run each, on a shared machine.

Reading, decoding and hashing a chunk took 0.66 and 0.77 µs an entry in two runs, with the machine's load at twice its cores.

**When it gives up.** A complete search does not exist: one root says only whether a whole mixture is right, so n disputed entries can take 2^n tries. Two copies that are wrong by turns, at random, and rehashed, defeat every ranking. Recovery then said that the entries were "in no source", and offered a ruling that gives them up, although the sources held them all.

Two things changed. Each node that drops a mixture now records it, so a failed search is known to have been complete or not, and the refusal `undecided-copies` names the entries. And such a search is tried again between the checkpoints that most witnesses retain, left to right, with the hashes behind each one pinned. Disputes then add up instead of multiplying.

| Two copies, wrong by turns | Disputes | Without landmarks | With |
|---|---|---|---|
| 3,000 entries, a landmark every 110 | 120 | not proven | proven |
| 74,536 entries, a landmark every 7,001 | 49 | not proven | proven |

Landmarks are fetched only after a search has failed with mixtures untried, so an ordinary recovery asks for none. A majority must retain one, since pins from two branches would exclude each other. The first version recorded a dropped mixture only at the highest effort, and so missed those dropped while guessing a whole chunk's hash, which runs at a lower one. The second row showed it.

**Not done.** Seals hold state roots and changes hold signatures, so a replay could often tell which version of a disputed entry is true. An intruder who swaps in entries that are validly signed by its own key defeats the cheap half of that.

## What each step of the search settles

| Step | Settles |
|---|---|
| Stored hashes that are true | Damage under them, apart from damage elsewhere |
| Every mixture, up to 1,024 for each half of a subtree | Any 10 entries with two versions each |
| The likeliest mixtures, and each pair of the first 16 sources | More, where most copies agree or two are nearly right |
| The mixture of the versions whose signatures hold | Any number of changes that were altered and not signed again |
| The same between each two checkpoints that most witnesses retain | About 10 disputes for each of those, which are hourly or closer |

If all that fails and some mixture went untried, the cause is `undecided-copies`, with the entries in question. That takes every copy to be altered *and* rehashed, in many places close together, and in seals or in changes whose signatures do not tell the versions apart. It can also be said of a tile in which every copy has lost an entry, if they have lost dictionary words too. `verify --log` asks no witness, so give it the seed too, which holds what was pieced together.
