# The trustee's cold check

## The problem

A trustee with an empty laptop read the whole log: 398 s for 6 million changes at 15 Mbit/s, and so about ten hours for 600 million. A [base](../docs/spec/bases.md) removes the entries before it. But an audit had other costs that grew with the log's age, and its saved progress is believed by four commands that must believe only the founding record.

## Where progress from a base is kept

| Option | Outcome |
|---|---|
| A field in the progress file, which each reader checks | Nine places read that file, and so do released programs, which would ignore the field. One forgotten check lets the operator take three trustees' word. Not built. |
| A folder for each base, `from-base/DIGEST` | **Chosen.** Only a caller that has just counted the vouches can name the folder. A base that stops counting is never looked up again, so giving it up takes no code. |

A sitting from entry 0 has such a folder too, so that it never signs for what a monitor left.

The choice is one ranking: each usable base and entry 0, by the entries that it spares with the progress that rests on it. Ties go to less of others' word. That covers a first check, a kill, a changed ruling and a directory that has audited for years.

## What else grew with the log

Found by reading every caller of the tree, and then by counting bytes at a relay. The sizes at 600 million changes are arithmetic.

| Reader | Cost | Now |
|---|---|---|
| Each mirror's list of chunk hashes, at every turn of `--wait` | 293 kB a mirror every few seconds: 0.7 GB while a quick trustee waits 40 minutes for a slow one | One root for each 256 hashes that the own copy has |
| Witnesses' clocks | 100 MB | From the base on. A `since` costs one round trip to find where to begin, and an older base fetches only the gap. |
| Comparing a mirror that departs from the head | The log from that departure on, at a liar's choice | Not done with a base |
| The root at each upkeep | Round trips, one upkeep after another, while writes are stopped | Beside the replay |
| Seals before an irregular change | A replay from entry 0 | The change stays in doubt. If the draft would void it, the check goes to an older base first. |
| Hints | 8% of the bytes, for 25 ms a chunk | None below 150 Mbit/s |
| The own copy's slack of 64 bytes an entry | 45 GB, so a disk of 20 kept nothing | Four times the base's state |

## Measured

`bench incident --board`, 20 million changes and 130,000 records in 2,178 MB, with a lying mirror, a kill and 200 updates a second. Single runs on a busy machine, so only the bytes are firm.

| | Link | MB pulled | Least possible |
|---|---|---|---|
| No base | 100 Mbit/s, 300 ms | 2,127 (0.98 logs) | 2,016 |
| No base | 140 Mbit/s, 30 ms | 2,097 (0.96 logs) | 2,016 |
| A base, the ruling after 89 s | 15 Mbit/s, 300 ms | 241 | 183 |
| The same | 100 Mbit/s, 30 ms | 1,068 | 183 |

The slow link was busy for 125 s of 152. The rest is round trips at each of three starts, which do not grow with the download. Its 58 MB too many are the clocks, the liar's chunks and those under way at the kill, in shares that were not measured. The step after the record was drafted took 7.3 s, and 3 MB.

The quick trustee's bytes are what it fetched backwards while it waited. The first limit on that was 2^27 entries, a year's. But only a link that needs no head start gets so far, so it is now 2^26. A limit in days was rejected: it needs the witnesses' dates before the first byte, and gains nothing at full size.

## Wrong guesses

- **That a vouch should count only while the last poll shows its epoch to be the newest.** One lost poll would send a waiting trustee back to entry 0. And a fence with 12 witnesses down reads as "may not be the newest", which is just what a spare trustee meets. It takes a quorum that knows no later record, once.
- **That a replay fetches a chunk once.** One that began inside a chunk had it read ahead, and then fetched it again through a reader. The test of counted bytes failed in half its runs.
- **That the base's waypoint was all that kept old turns in memory.** The test for that still failed, and found [a released leak](bugs/waiting-trustee-keeps-every-turn.md).
- **That every failed piece should lead to an older base.** A laptop that loses its link for a minute would end at entry 0. If mirrors that were serving all fall silent, the check now stops, and goes on from the same piece.

## Not done

Pieces are not asked about before they are fetched, so a base that lacks only its last piece costs its whole download. After a kill the link idles while the kept entries are replayed.
