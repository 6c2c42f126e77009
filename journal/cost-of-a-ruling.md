# A ruling builds no state

## The problem

A prepared incident of 40 million changes and 2 million records took 83 s on 0.14.0, against a floor of 14. Half of that was probes of the whole log. Most of the rest was the ruling,
which the operator and then each trustee replay. It changes 260 keys, yet it loaded two whole states and built three: one where the ruling begins, and the head's with and without it.

A profile of the operator's ruling, with 10 million changes and a million records, on a shared Zen 5. The floor is of a design that still holds every record in its tables.

| Processor seconds | Before | Floor | The floor is | After |
|---|---|---|---|---|
| Building states, of which deltas 2.1 and hashes 1.0 | 8.3 | 0.01 | 260 keys at 25 µs | 0.05 |
| Loading records and holdings | 2.9 | 0.4 | Reading and checking 270 MB once, and writing it once | 1.4 |
| Copying and comparing the tables | | 0.1 | 300 MB copied and compared, at 8 GB/s | 0.6 |
| Scanning 770,000 entries; applying them, most twice | 0.5; 0.8 | 0.2; 0.05 | [The stages' floors](stages.md#roofline-by-stage) | 0.3; 0.7 |
| Opening and saving states, the outline, the report, the collector | 3.5 | 0.3 | Checking 320 MB, and writing 110 | 2.7 |
| **All** | **16.0** | **1.1** | | **5.8** |

## Options

| Option | Outcome |
|---|---|
| Load a record only when a change names it | It was there already, for a short reach. But 4% of the log names a third of the records, and one record costs as much as ten in a pass over all. |
| Lay the changes since the waypoint over its trie | Not built. [2% of the log touches 95% of the stored nodes](shared-states.md), so nearly all would be hashed again. |
| Build as before, but reuse each stored node that the head's known state has too | Not built. To list and sort the records is half of a build, so the estimate was 1.5 s a state, from 2.2. |
| Take the replay without the ruling from the earlier audit | Not built. It must be [counted alike on every machine](counted-allowance.md), and the earlier audit counted nothing. Its *state* can be taken, since no record depends on what that costs. |
| Replay only the slice of the log that the ruling can touch | A trial took 0.3 to 2.4 s for typical keys, from 4.6 to 12.3, and 17.7 s from 15.3 for the busiest. It needs an index, and gave no causes, irregular changes or count. It would be a second engine. |
| **Copy the tables where the ruling begins, compare the two sets in the end, and write the difference to the known state** | Chosen. The same engine judges every change, and the comparison is of bytes. |

## The design

- **The second replay begins as a copy.** It must count as one that has loaded a state. So its holdings are loaded anew from the first's, and each record is copied with the cuts made that transfers had put off.
  Records that are still in the base stay there, unless a transfer has passed over them. Without room for a copy, the state is built as before, and both sets then lie over it.
- **That state is still built as a waypoint,** but only if the last one is over two entries a record away, which is what building and saving cost.
- **The tables are compared,** and each side's own values go into a small state. `State.Replace` takes one out of the known state and puts the other in, and fails unless all that it takes out is there.
- **The known state** is the progress of an audit without a ruling, or the saved replay without an earlier one. It must have the same size, shape, gaps and verdicts as the second replay. With none, one state is built, and the other laid over it.
- **Both are built as before** if over a 128th of the keys differ, or if memory ran short and the two sets have other bases.

`TestAStateThatIsLaidOverItsTwinIsTheOneThatIsBuilt` takes every such way on random histories. Three of four mutations failed it. The fourth lost the notes on facts from before the ruling, and has a test of its own.

Where records stay in the base, those that no change or transfer came near are not read, and so not counted in the cost of the *state*. Such a machine may compare the last seal where another says that it skipped it, as [a prepared one already may](prepared-directory.md).

## What each change gains

One step, `audit --ruling`, after an audit without one: 10 million changes and a million records on 8 cores at high priority, with the rest of the machine under a load of 50 to 100. Three runs in turn, as seconds; processor seconds. Every run gave the same roots.

STEPS

Wrong guess: that the deltas' time was all in indexing the old bytes. Indexing only near a difference took it from 1.58 s to 1.41, and refusing a false match before the call to 0.90. The deltas are 1% longer.

## The rest of the clock

Wrong guess: that states were the limit. With 20,000 records, and no probes, the incident still took 26.7 s. Each request of the slowest trustee was then traced, at 15 Mbit/s and 300 ms.

| Seconds | It waits for | Done |
|---|---|---|
| 4.7 | Fifteen round trips in a row: the epochs, twice; the status; the mirrors' checkpoints and extents; three tiles; the vouches; two more tiles | The vouches are asked for meanwhile: 0.6 s |
| 10.1 | 18 MB, of which 3.6 are the witnesses' clocks, and 7 are tiles of chunks that are not whole | Nothing. The floor counts 11.3 MB. |
| 2.3 | Settling the head again, before the ruling's replay | The replay starts at the head in hand, and the trustee is ready once that has proved to be the newest: up to 2 s |
| 2.3 | The operator: signatures, the head, the fence and the record | |
| 4.0 | The record of 1 MB each way, the head, and bisecting the mirrors | Skipping the bisection saved 1 s, and was dropped: the report then said that unread mirrors matched. |
| 2.9 | Opening the epoch, and delivering the seed | |

No fixed sleep is over 250 ms. The trustee also no longer saves and reloads its state before a ruling, if a quarter of its memory holds all that it has.

INCIDENT

## The cold replay

COLD

## Left

- A long reach costs its entries. Half way back there is no waypoint, so the first such step replays from entry 0. Only an index and a slice would reach a fifth of 0.14.0's time.
- A step whose reach is that of the last has no second replay, and so builds its one state.
- A tail of 100,000 changes still builds a state, and that follows the download. It touches most stored nodes.
- A trustee who is still downloading does not start on the ruling. That would hide up to 3 s.
- The copy is a third of a kilobyte a record, as the second load was.
