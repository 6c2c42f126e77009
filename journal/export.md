# Exports replay the log

## The problem

An export goes to systems that check no proofs, and `--since` must include what a recovery undid.

## Options

Only the third was built.

1. **Page through verified lookups.** Each page may be at a later checkpoint, so the file is no one
   state, and replicas keep no old states to compare with.
2. **Fetch a replica's snapshot and check it against the seal.** Quick, but during an intrusion the
   seal is the thief's, and the forged state would go out as a plain file.
3. **Replay the log from any copy, and compare with the seal.** It costs an audit the first time, and
   `--dir` keeps the result. The past is the same replay stopped earlier.

The difference between two replays misses forgeries that only the replicas applied, since neither
replay has them. So when the old checkpoint's seal is wrong, the export also restates everything that
a quarantined change names. Lines say what is so now, which needs no copy of the forged state. In the
demo, 5,000 forged transfers of one block came out as one `holdings` line. Changes to the served state
that were never logged cannot be known, and the export says so.

## Import

- Mixed encodings are decided for each line, because LACNIC's dump has both Latin-1 and UTF-8 values.
- `#` is not a comment in free text: the same dump has `Ia&#351;i`.
- Two objects with one range cannot both be assignments, as the range is the name. Dropping one would
  lose 6 of LACNIC's objects, so it is kept in a field of the other and written out again.

LACNIC's pair comes out with the same 80,457 rows and 467,667 objects, apart from empty attributes, and
importing the export gives the same manifest hash. AFRINIC's file differs only in its header.

## Where an export's time went

An export of 4 million imported records, on six shared cores beside its whole cluster, used two of them.
Three runs each, alternately, before and after all of the changes below (b24df54, c38693a):

| Format | Before, s | After, s | Peak before, GiB | Peak after, GiB |
|---|---|---|---|---|
| delegated | 17.1, 17.3, 17.2 | 10.6, 10.7, 10.0 | 5.1 to 6.0 | 4.4 to 4.6 |
| rpsl | 24.8, 25.9, 23.6 | 12.5, 14.2, 13.7 | 5.3 to 6.0 | 4.0 to 5.2 |
| jsonl | 38.7, 41.9, 34.1 | 15.3, 16.7, 19.0 | 5.2 to 6.1 | 4.4 to 4.6 |

- **Writing** ran on one core. One goroutine now walks the state, and batches are formatted on all cores. Cutting the
  output at holdings was not built: one holder with all the records would have been one batch, held whole in memory.
- **The import's replay** allocated 12 GB, of which 3.1 were an effect for each record and 1.5 a copy of each entry to hash.
  One effect for each run of records took a single run from 14.8 s and 6.0 GiB to 11.9 s and 4.3 GiB.
- **Fetching** is in [mirror.md](mirror.md#refilling-an-empty-node).
- `GOGC=50` was a wrong guess: 12.2 s and 4.5 GiB, against 11.9 s and 4.3. It was left out.
- Gzip stays one stream on one core, since some readers stop after a file's first member.

Still poor: `--since` without `--dir`, when over 262,144 entries have come since, replays twice and holds both states.
That took 24.6 s and 7.6 GiB, and 37.0 s and 8.7 GiB before (one run each).
