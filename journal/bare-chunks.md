# Chunks without their signatures

**Built as 294e12dc, and taken back by 7f2cf359.** It gains about a fifth, and is not safe.

## The problem

In [the board's incident](where-the-time-goes.md) the slowest link is busy for nine tenths of the time, with entries of which two thirds are signatures. The ruling reaches behind the last sitting, so that base's state is of no use. But its signers did check the signatures before it. The design was to be kept if it gained a fifth.

## What was built

A base of version 2 listed a hash for each chunk since the last multiple of 2^23: that of the chunk with zeros for its signatures. A chunk with a hole, a verdict or a bad signature had none. Mirrors made such *bare* chunks from their own logs, in the usual segments. A check from an earlier base read them, and checked no signature there.

| Choice | Why |
|---|---|
| Zeros, and not a new encoding | The decoder, the scan, the fetcher and the own copy all worked as they were. A bare chunk takes 32% of the bytes. |
| One stride for each base, and not all from entry 0 | A sitting that starts from a base of version 1 would otherwise read the whole log. |
| Mirrors make the chunks | As pieces, they would double what a trustee uploads. |
| Seals keep their roots | Irregular changes are judged by them. They are a sixth of what is left. |
| A recovery's own base stays of version 1 | Its stretch could take a download, beside the opening. |

That took 878 new lines of the product, 71 of the drill and 554 of tests. A seeded test compared replays of bare chunks with those from entry 0, and a hash list made in four ways with the specification.

## What it gains

`generate --attack board --changes 20000000 --years 2 --record-factor 3` gives a trustee the work of a tenth of the full size. Each pair ran at once on 32 cores, under a load of 60 to 260 from other work. No verdict was wrong.

| Pair | Whole: seconds; MB at 15 Mbit/s | Bare | Time gained |
|---|---|---|---|
| 1 | 395; 580 | 299; 393 | 24% |
| 2 | 361; 562 | 303; 441 | 16% |
| 3, in which the starved operator was late with the ruling | 805; 617 | 765; 414 | 5% |
| The least possible | 272; 511 | 189; 355 | 30% |

The spread in bytes is what the liar and the kill happened to cost. An earlier pair gave 359 and 279 s, but there the drill struck the second run's faults too early.
At full size the vouched stretch is 60 to 86 days of 150 to 176. By arithmetic that gains 22 to 28%, or some 11 minutes of 47.

## Why it was taken back

All four faults were shown on the real programs, by a second reader. With true stretches no root was wrong, under six kinds of hostile mirror and eleven kills.

1. **It launders.** Three trustees sign a stretch that adds a key to a change which the ruling voids. The roots stay right. So an honest quorum signs the record, and vouches for a head whose carry is false. The audit then names *them*. The guard for a false start is that the record leaves that base out, but a record leaves out every base that it reaches.
2. **Nobody names a false stretch when it matters.** A stretch is used only if the ruling reaches its base, and no replay under that ruling can make that base. Only a plain audit beforehand names it, and not even that if it claims later rules.
3. **The check said too little.** It said that the signatures were on others' word. So were the entries, since a bare chunk is not proven against the head.
4. **Release 0.16.0 calls a true base of version 2 false,** and its signers' keys stolen, whenever it cannot fetch the description. Its mirrors refuse that description, and a replica has none. So its `verify --log` would refuse for ever a true certificate whose record lists one. Its sittings raise the alarm too.

The first three have a cure: a statement of its own, which lists a chunk whatever its verdicts, so that any replay can compare it. But a statement counts only in its epoch unless a record lists it, and the board changes a trustee after its last sitting. So that takes a fourth version of the record. It was not built.

**For any later version of a base:** "a reader passes over other versions" holds only for a reader who has the description. A vouch and a record name a digest and no version. So a new version needs mirrors that keep descriptions which they cannot read, one release ahead, or a new version of the vouch and the record. An audit that does get such a description now says that it cannot judge it.

Wrong guesses:

- That a description's own version made this free of a new record.
- That the first fault needs three hostile trustees, and so could be accepted. The base that they sign must be named even then, and honest keys must not be blamed for it.
- That mirrors could keep the bare chunks of the last 200 days' bases. A generated history is older than that, and so is a registry whose trustees have missed two sittings.

## Only the slice that a ruling can affect

The other idea was to fetch only the entries of the holders that a ruling touches, with two bases' counts as proof that none is missing, and to lay the difference over the later base's state. It was not built. These figures are arithmetic on [earlier measurements](cost-of-a-ruling.md).

- It could spare at most the vouched stretch, or 46% of the slowest trustee's bytes, where bare chunks spare 30%. The 90 days since the last sitting must be read whole either way, and it needs a second state, which is 6%.
- A proven entry costs about 2 kB, and one in a chunk 0.1. So it loses once the ruling touches a twentieth of the entries.
- It rests on a base that the ruling reaches, and so has the first two faults above.
- It removes no code. The whole replay is still needed with no base, after the last base, and for a wide ruling. The trial alone took 359 lines, with no causes, irregular changes, revived forgeries or AS sets.
