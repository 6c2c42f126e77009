# A whole recovery among a thousand witnesses

## The problem

Writes had been timed among 1,000 witnesses, but no recovery had run. The aim is that the board's incident finishes with 375 of them bad, and at best that writes stop for 20 s. [One run](#one-more-run) of that size has finished, with writes stopped for 100 s.

```sh
cadastre-drill generate --dir D --attack board --changes 6000000 --records 40000 --holders 300 --witnesses 1000
cadastre-drill bench incident --dir D --board --sittings 2 --bare-quorum
```

`--bare-quorum` kills 150, freezes 150, and has 75 lie with the stolen log key: they fork, run on past the end, stay behind, or sign badly.

## The runs

| Witnesses | Outcome |
|---|---|
| 1,000 | The drill passed 20,000 descriptors, and its liars took 12 cores to sign their clocks. The slowest trustee fetched no chunk. |
| 200, with 100,000 changes and no base, on a busy machine | 166 s, with writes stopped for 31. None of 2,752 verdicts was wrong. |
| 120, likewise, with the clocks and the liars mended | 63 s, with writes stopped for 11. |
| 1,000, with all the fixes below, and one sitting | The ruling reached before the only base, so the slowest trustee needed the whole log. It had pulled 728 MB, with its link full, when the run was stopped after 7 minutes. The other two were ready after 121 and 172 s. The drill had at most 8,600 descriptors. |

With over 400 witnesses, only the operator and the slowest trustee reach them over their links. The others' relays would take too many descriptors.

## What the witnesses cost the slowest trustee

A build of the drill counted that trustee's bytes by path, in the run of 200. Its check was killed once. The last column is arithmetic.

| | Calls | MB | With 1,000 |
|---|---|---|---|
| Clocks | 1,420 | 23.7 | About 300 MB for 21 days of log, and 2.5 GB for six years |
| Records | 4,285 | 14.6 | About 180 MB before the fix, and 20 since |
| Statuses | 2,255 | 6.5 | 2 MB each time that it settles a head |
| The log | 499 | 18.9 | The same |

So the clocks decide. A witness keeps 8,000 rows after three weeks and 67,000 after six years, of 53 bytes each, and a first audit fetches them all from every witness. At full size that would add 22 minutes at 15 Mbit/s.

| Option | |
|---|---|
| **Fetch them in turns** | Built. It saves no byte. The fetches end in its test, but [not all do](#one-more-run) with 1,000 real witnesses. |
| Only the rows from the base on | Not built. It would spare three quarters at full size. A check also dates the ruling and earlier remarks, and each of those would need its own question. |
| Each root once, and then only each witness's times | Not built. It would spare most, since 32 of the 53 bytes are the same at every witness, but needs a new call. |

## The bugs

- [The clocks ran out of time together](bugs/crowd-clocks-of-many-witnesses-time-out-together.md).
- [Each witness sent the new record](bugs/crowd-each-witness-sends-the-new-record.md).
- [An invented tree had the whole log read](bugs/crowd-invented-tree-has-the-whole-log-read.md). That takes only one liar.
- [A frozen witness held up the base](bugs/crowd-frozen-witness-delays-the-recoverys-base.md). That too takes only one.

The wrong guess about the third was that the search for the last saved round waited for the frozen witnesses. A trace showed 3 s for that, and 25 for what followed.

## One more run

The question, written before it ended: does the command above finish? The shared machine cannot hold it, so the machine that was borrowed for the peak is kept for it.

**It finishes, and badly.** That was 86f9a48c. The first update came after 622 s, 21 times the limit, and writes stopped for 99.6 s. None of 5,470 verdicts was wrong, and none of 104,509 updates failed.

| Party | Ready at, s | MB pulled | Of those, after the fence |
|---|---|---|---|
| Operator | 34 | 1,601 | 48 |
| The trustees whose witnesses were off their links | 40 and 38 | 110 and 99 | 5 and 3 |
| The trustee at 15 Mbit/s | 519 | 1,013 | 172 |

That trustee needs 56 MB of log and base, and about 300 of clocks, and had at most 122 MB on its disk. A run of 1f2367f9 was stopped after 8.5 minutes, with 823 MB pulled and 101 kept, in turns of about 90 s.
So the clocks probably still run out of time together: on a full link their first bytes come after the 2 s that hold a turn. That was not traced.
