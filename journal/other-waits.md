# The waits outside a recovery: `import`, `reconcile` and `notices`

## The problem

At a million records, on 8 cores, 0.14.0 took 12 s for `import`, 19 s for a `reconcile` with nothing to do, and 8 s for `notices`. The first two used about one core. The aim was 0.4 of each.

The input is `populate --records 1000000 --holders 5988`, exported as a dump of 265 MB, and the recovery of `generate --changes 10000000 --records 1000000 --holders 6000 --attack stolen-keys`. Shares are of `perf record -e cpu-clock`.

## What each change gained

| Change | The serial share that it removed |
|---|---|
| `import`: a record is rebuilt without its personal lines only if some field could lose one. A field that `--publish` names used to cause that for every record. | 16% |
| An object's status is read only if its organisation is paired with a holder | 8% |
| Paragraphs are parsed on all cores, 32 MB at a time, and added in order | 15% |
| Assignments are read back and examined on all cores | 14% |
| Objects are gathered in blocks, and not in a slice that grows | 7%, of which the joining took back 4 until it ran on all cores: its time was page faults |
| `reconcile`: the records that the dump has as they are, are compared on all cores | 2.3 s of 5 after the import |
| Such a record is looked up again only if a step reaches its numbers | 0.9 s |
| `notices`: a tile is read once for an entry and its proof, and both are kept for the second letter. Each was read three times, and proven twice. | 3 s of processor time in 10.5 |
| A notice's entries are checked on all cores, which also serves `verify` | 1.4 s of 2.0 |

On quiet cores, `import` and `reconcile` take [0.28 and 0.33](figures.md#imports-in-0160) of their old times. `notices` was only timed on 8 cores of a busy machine: 2.4, 2.7 and 2.2 s, in turn with 5.7, 5.5 and 5.5. That is 0.44, and missed the aim, until [a second pass](#notices-again).

Manifests, reports, plans and notices are the same bytes as before: on LACNIC's files of 2021 under three sets of flags, on a copy of its dump with 1,850 objects changed or deleted, and on 23 ways of saving a small dump.

## What stands in the way

- **`import`** still cuts lines into paragraphs on one core (2.0 s of a loaded 4.6), and checks each item again as it encodes it (0.7 s). Cutting a file at blank lines would need each part's line numbers and the state of its end marks.
- **`reconcile`** is that import, and then a map of a million names. The floor of 1 s would need it to remember the last dump's hash. It remembers nothing between runs, which is what makes an interrupted one safe.
- **`notices`** spends a third of its processor time loading the whole state, to prove a few holders.
- **Founding** now surveys its manifest on all cores (1.7 s of 5.9 before), but puts the records into the trie on one (2.8 s). It happens once in a registry's life, and uses the plain rules on purpose: every audit then compares the fast replay with them.
- **A follower's first start** still downloads the log before it checks it.

## Notices again

Wrong guess: that the state had to be loaded less. A profile had 42% of the processor time in page faults, and the two large letters were made and saved one after the other.
Each row adds to the one above. They ran in turn on 8 cores at high priority, on a machine under a load of about 100. The files of the first and the last are the same bytes.

| | Seconds | Processor seconds |
|---|---|---|
| Before | 5.7, 6.4, 6.2 | 13.5, 13.9, 13.8 |
| The state loads beside the findings, in huge pages, with no collection (38e73d40) | 4.3, 3.7, 4.1 | 10.8, 8.7, 9.1 |
| A tile's reader is reused, and not a megabyte allocated for each (2f0c647f) | 3.3, 3.4, 3.9 | 7.6, 7.6, 8.1 |
| Letters are made and saved side by side (8df39e2b) | 3.4, 3.0, 3.3 | 7.7, 7.8, 8.0 |

On quiet cores it now takes [0.26](figures.md#notices-in-0170) of 0.14.0's time, which also wrote drafts. The goal of 0.15 is missed: 7 processor seconds on 8 cores are already 0.14.
The whole state is still loaded and hashed, and a block is decompressed for each of its eight tiles.

## Founding and a follower, timed again

These are single runs on a million records from `populate`, on 8 cores of a busy machine. `init` took 4.4 s to its draft, with 6.8 s of processor time.
A follower's first start took 5.8 s: 1.8 to download over loopback, and then 4.0 to check.

Both were left. Founding happens once, and more cores could save it about 3 s for each million records. Overlapping would save a follower at most the shorter of its two steps, here a third.
A follower of a long history was not timed again.
