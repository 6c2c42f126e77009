# A member's verdicts, with proof that none is missing

## The problem

The quarantine root orders verdicts by entry, and a verdict does not say whom it concerns. So a member could check any verdict that it was shown, and could not know that it had been shown all of its own.
The `watch` of 0.7.0 read the log back to the first entry that was set aside: over 200 MB of a log of 215 MB, to print one line for a member that nothing had touched. A notice could leave changes out unseen.

## The design

The record commits to a second tree. Each change that was set aside has a row for each holder that it names and one for its range. Every node commits to the lowest key, the highest key and the newest entry below it,
and a proof opens just the nodes that could match. [The format](../docs/spec/certificate.md#the-index-of-verdicts) is short, and one function decides both what the prover opens and what the verifier demands.

Nothing new is sent to a mirror or stored. It has the verdicts and the log, so it makes the index when it is first asked, and checks it against the record.
A member whose record has no index runs the same code for itself, so both ways print the same.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| The whole list of verdicts, and then each entry | It grows with a flood. It stays as the fallback: 28 MB below. |
| A trie of prefixes, like the state's | A range that is no prefix takes up to 254 of them, or else sits at its covering prefix, where a flood of ranges that straddle the middle of the space is on everybody's path. |
| Rows sorted by first number, with neighbours as proof | A wide change starts far to the left of the numbers that it touches, so neighbours prove nothing. |
| Only this recovery's new verdicts | A node would need the list before it too, which replicas do not keep. The newest entry in each node lets a query pass over an old flood instead. |
| Sorted intervals, with bounds in the nodes | Chosen. A wide change is one row. |

A leaf has 16 rows, which spares most of the hashing and costs a proof 672 bytes for each leaf that it opens. The rows are sorted in runs that overflow to disk, since an intruder chooses their number.

## What it costs

Bytes that `watch --once` read across both recoveries of `generate --attack stolen-keys --changes 2000000 --seed 5`, less the 86 kB of a run with nothing to read. They include the two records and the entries after them.

| Member | 0.7.0 | The new watch, old records | The new watch, with the index (three runs) |
|---|---|---|---|
| `ORG-700`, unaffected | 221 MB | 28 MB | 46, 46, 46 kB |
| `ORG-901`, unaffected | 209 MB | 28 MB | 46, 46, 46 kB |
| `VICTIM`, 5,348 verdicts | 253 MB | 84 MB | 13.8, 13.8, 13.8 MB |

The victim's fallback first took 233 MB, because it fetched a tile for every verdict.

Indexing a million transfers, which is three million rows, took 1.04, 1.09 and 0.96 s on an overloaded machine (`BenchmarkBuildOfAMillionTransfers`). Junk that is no change has no row.

## What is not bounded

One forged change can touch every member's numbers, and then a flood of them concerns everybody. A watch lists about 500 changes of other holders, and says that there are more. Those that name the holder are never cut, so a member that a flood names pays 2.6 kB for each.
A verdict is shown whole, so one with very many skipped ranges can cost up to 64 MiB.

A later recovery that loses entries with verdicts keeps nodes from making the earlier index again. Members then fall back to the whole list.
