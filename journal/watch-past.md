# Where a watch learns the holder's past

A watch reads the log from its start on. Whether a change is the holder's own also depends on what came before: its keys and thresholds, and what ended a sale.
That came from the holder's history at the replicas, which [can leave entries out](telling.md#what-a-replica-can-leave-out), and which takes a large holder longer to read than an alarm can wait.

| Option | Outcome |
|---|---|
| The history, bounded by the registry's list | Three missed thefts, and two bugs of large holders. |
| The whole log at each first run | Not built. At 18 to 23 s for 6 million changes, 600 million would take about 35 minutes, for every member. |
| Keep the keys in the position, and read the log backwards only as far as a doubt reaches | Chosen. |

The position has the contacts, their roles and the thresholds. It needs no stamps: an entry's stamp lies below its index, so whatever can outrank a change was logged after that change was drafted.
Each piece that is read back comes from the quickest mirror, and is hashed into the checkpoint.

| Doubt | The log is read back to |
|---|---|
| A sale, or a change to contacts, that was drafted before the start | Its stamp |
| A recovery that set something aside | The first entry that it can have set aside. The proof that the pool's oldest entry was kept names the first verdict. |
| A change to contacts with a copy or a rival in that stretch, or one that a recovery undid | Entry 0 |
| A position without the contacts, once a change needs more than its fingerprints | Entry 0 |

The result goes into the next position. For a caller that keeps only the index, the contacts are also stored in the client's memory.

## Cost

- A holder with 196,000 changes, on three busy cores, resumed over a new key, an edit and a sale in 0.06 s. From a position of 0.6.0 it took 1.1 s, for the whole log. One run each. Nothing was measured at full size.
- A read of the whole log holds up the events that came with the doubt, with a warning every 30 s. A bare `--from ENTRY` costs one. So can an intruder who logs an old change to contacts again.
  A time limit would flag the holder's own keys, which was [a bug](bugs/watch-flags-a-new-key-of-a-large-holder.md).
- After a recovery, each watch reads again from the first verdict to its start. Later events wait for the verdicts on its changes to contacts.
- While no replica shows a recovery's verdicts, the holder's transfers after it are flagged, with a warning.
- A position grows by 67 bytes for each of up to 8 contacts. More go in a file.

## Positions of earlier releases

| Position | Meaning |
|---|---|
| One of 0.10.0 or earlier | It lacks your `routing-threshold`, so the watch reads that from the log. |
| One of 0.6.0, with fingerprints for keys | It lacks your managers' threshold. Until `--relist`, the watch takes the registry's, or your transfer threshold if that is higher. |
