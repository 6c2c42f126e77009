# What a check fetches

[The board's incident](where-the-time-goes.md) left four leads. Each was followed with a build that logged every request, with its bytes and times.
The machine had a load of 30 to 260 on 32 cores, so only the bytes are firm. Each figure is one run of `bench incident --board`, and none had a wrong verdict.

## Bytes that grew with the wait

Until the ruling came, a check fetched entries backwards, up to 2^26. If it got that far, it fetched the newest base's state, and after the ruling another. The ruling waits for the operator's replay, and so for the log's age.

| Bound | Outcome |
|---|---|
| Send the ruling before the operator has tried it | Allowed already, and it takes no code. But the audit is what shows people that a ruling is needed, so the drill keeps that order. |
| 200 days, by the witnesses | Not built. It needs the clocks before the first byte, and no scale model spans that long. |
| Twice the distance to the newest base | Not built. The day after a sitting it fetches nothing, and the slowest trustee loses its head start. |
| No state until the ruling | Not built. A check could then not be `ready` without one, and the slowest link would idle and then need five minutes. |
| **The base of the sitting before the last, with its state** | Chosen. That one state serves every ruling that reaches no further, since some months replayed from disk cost less than a second state. |

No vouch says which sitting it is of. A base that is no multiple of 2^23 is some trustee's head, and heads count as one sitting while their gap is at most a quarter of the widest nearby. 2^26 remains, for one sitting or for two that lie years apart.
A check that is ready and has no ruling now also takes a turn every 30 s and not 3, since each hears every cosigner: 0.2 MB, whatever is new.

Six years of 6 million changes and 120,000 records, then twenty of 20 million and 133,000:

| Trustee | MB pulled, 0.16.0 | Now | MB on disk, 0.16.0 | Now | Peak MiB, now |
|---|---|---|---|---|---|
| 100 Mbit/s | 142, then 1,307 | 98, then 93 | 204, then 1,381 | 169, then 179 | 610, then 553 |
| 50 Mbit/s | 132, then 1,237 | 103, then 97 | 203, then 1,328 | 171, then 178 | 631, then 583 |
| 15 Mbit/s | 96, then 394 | 106, then 106 | 165, then 472 | 168, then 178 | 562, then 603 |

The load made the two new runs last alike, 134 and 138 s. A third, of 90 s and with 10.5 MB less of state, pulled 85 to 87 MB. What still grows with the wait is the updates that arrive meanwhile.

On 4ac297fe, with `trustee attend`, the twenty years took 335 s. Its trustees pulled 111, 112 and 118 MB, with 608 to 635 MiB and 186 MB of disk. The six years ran twice:

| Six years in | MB pulled | Twenty, as a multiple: bytes | Memory | Disk |
|---|---|---|---|---|
| 163 s | 101, 101, 111 | 1.10, 1.11, 1.06 | 1.08, 1.03, 0.89 | 1.16, 1.14, 1.09 |
| 523 s, starved | 105, 144, 109 | 1.06, 0.78, 1.08 | 1.13, 1.25, 1.23 | 1.11, 1.10, 1.11 |

So the aim of 1.1 is about met, and not in every cell. The longer history also has 11% more records, and a base of 15 MB for 12. No pair with equal states was run.
At full size the slowest link does not reach the bound in six years' wait, and does in twenty's. It needs 150 to 176 days and would fetch 180, so by arithmetic that is 1.0 to 1.2 times.

## Only the age differs

`generate --attack board --records 40000` gives 39,959 records, 239 holders and 3,855 holdings, both in six years of 6 million changes and in twenty of 20 million. These are all the runs, with `--sittings 2`, under a load of 100 to 200. Each cell has the trustees at 100, 50 and 15 Mbit/s.

| Years | Seconds | MB pulled | Peak MiB | Peak MB on disk |
|---|---|---|---|---|
| 6 | 123 | 94, 98, 105 | 561, 658, 532 | 117, 113, 112 |
| 20 | 142 | 90, 88, 98 | 487, 467, 477 | 118, 117, 117 |
| 6 | 107 | 97, 98, 105 | 502, 504, 482 | 132, 131, 110 |
| 20 | 110 | 89, 87, 90 | 471, 485, 444 | 114, 114, 114 |
| 6 | 108 | 94, 93, 94 | 536, 518, 479 | 133, 131, 113 |

A trustee's worst run of twenty years, against its best of six, is at most 1.04 times in bytes, 1.00 in memory and 1.06 on disk. The six years' stretch happens to touch one more chunk, of 5 MB. Without that it would be about 1.09 in bytes, and 1.11 on disk.

**One thing does grow, and it is the state.** Counted by kind of key, the two states differ only in the tombstones of removed contacts: 8,986, then 29,895, at 86 bytes each. The base goes from 4.8 to 5.8 MB. The rules keep those for ever, and the root covers them, so a check cannot leave them out. By arithmetic, twenty years of the full size add a sixth to the state, and 2% to a trustee's bytes.

## The order, on the slowest link

With `trustee attend` that link fetched the entries newest first, and no piece of a base until they were in. After its kill it went on from the chunks that it had. Every start needs the entries after the newest base. At full size those take it 23 minutes, and the ruling came after 19, so it pulls nothing on speculation. Quicker links do, while they would otherwise idle, and stop within four chunks of the ruling.

The 6.2 GB [of one run](where-the-time-goes.md#a-signer-vanishes) were pulled at 50 and 100 Mbit/s, back to a base whose pieces that drill had not kept. A real mirror keeps those of 200 days. So nothing was changed.

## A liar, and the last chunk

A follower asked one mirror for the last chunk's new tiles. If those were false, it asked each mirror in turn for all of that chunk. Every mirror is now asked for the new tiles first.
In the test a turn takes 16 tiles where it took 258. In the drill a turn of 4 s took 5.9 MB beside a liar and 0.25 without. One of 30 s now takes 1.2 either way.

## An operator with no room

It was four passes, and not three: the audit, two before the fence, and one **with writes stopped**. Each of the last three made sure that the sources still held what the own copy lacked. That would be nine minutes of the stop at full size.

| Option | Outcome |
|---|---|
| Skip those passes | An intruder could destroy a source after the audit, and the record would not give up what was lost. |
| Believe a node's stored hashes | They outlive rotten entries. |
| **Work out a challenge's answer while the bytes are at hand** | Chosen. Nodes have answered such challenges since 0.16.0. It keeps 100 bytes for a chunk of 5 MB. |

The challenge is used again, so a hostile mirror can keep the answer and drop the chunk. It could as well send the chunk to the check, and refuse it afterwards.
With room for 100 MB of 626, the operator pulled 807 MB where it had pulled 2,349, and 13.5 after the fence where it had pulled 555. The nodes still read and hash that part of the log each time, which was not timed at full size.

## The kill, and the idle link

Three chunks share a narrow link and end together, so a kill loses up to 16 MB, or 9 s at 15 Mbit/s. Fewer at once would let one stalled mirror idle the link, so that stays.
Settling a head is eight round trips in a row, or 3 s. The link now goes on fetching what the ruling reaches meanwhile, once. The other idling is 1% of the full size's time, and was left.
