# A ruling builds no state

## The problem

A prepared incident of 40 million changes and 2 million records took 83 s on 0.14.0, against a floor of 14. Half of that was probes of the whole log. Most of the rest was the ruling,
which the operator and then each trustee replay. It changes 260 keys, yet it loaded two whole states and built three: one where the ruling begins, and the head's with and without it.

A profile of the operator's ruling, with 10 million changes and a million records, on a shared Zen 5. The floors are estimates, for a design that still holds every record in its tables.
The first profile is from within an incident and the last from a step by itself, so the next table has the fairer ratio.

| Processor seconds | Before | Floor | The floor is | After |
|---|---|---|---|---|
| Building states, of which deltas 2.1 and hashes 1.0 | 8.3 | 0.01 | 260 keys at 25 µs | under 0.1 |
| Loading records and holdings | 2.9 | 0.4 | Reading and checking 270 MB once, and writing it once | 1.4 |
| Copying and comparing the tables | | 0.1 | 300 MB copied and compared, at 8 GB/s | 0.6 |
| Scanning about 800,000 entries; applying them, most twice | 0.5; 0.8 | 0.2; 0.05 | [The stages' floors](stages.md#roofline-by-stage) | 0.3; 0.7 |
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

| | The planted ruling, reaching back 4% | One key, reaching back 50% |
|---|---|---|
| 0.14.0 | 3.05, 3.17, 2.94; 14.5, 14.3, 13.5 | 6.40, 5.57, 5.93; 32.8, 30.1, 31.8 |
| Just before this work | 3.44, 3.25, 3.15; 14.9, 13.9, 14.3 | 6.63, 5.88, 6.10; 32.5, 31.4, 32.0 |
| Quicker deltas (5f66ddb7), which the rows below have too | 3.41, 3.21, 3.13; 13.9, 13.2, 13.4 | 5.94, 5.72, 6.10; 30.8, 30.4, 31.3 |
| The copy alone | 2.88, 2.56, 2.70; 10.6, 10.2, 10.5 | 5.90, 5.52, 7.49; 29.6, 28.9, 35.4 |
| One state laid over the other, alone | 3.21, 3.20, 3.16; 12.4, 11.9, 12.2 | 5.65, 5.57, 6.83; 26.7, 27.4, 31.1 |
| That, over the known state | 2.84, 2.66, 2.73; 10.1, 9.8, 10.0 | 4.92, 5.23, 5.10; 23.2, 24.0, 24.0 |
| **All (20eb60c3)** | **2.18, 1.95, 1.94; 6.6, 6.4, 6.7** | **4.66, 4.54, 4.92; 22.6, 22.1, 23.9** |

The very last run was made some minutes after its turn, in which its audit's directory had been deleted by mistake. The long reach takes 0.79 of 0.14.0's time, against a goal of 0.2.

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

## The whole incident

`bench incident --prepared`, with 40 million changes, 2 million records and 12,000 holders, on 32 quiet cores, in turn, on one history. The later build also has the probes off the clock, and bases.
The first run of each was checked to its end, with no wrong verdict. The others were stopped once the registry served again.

| Seconds | 0.14.0 | 63b121c7 |
|---|---|---|
| **To the first update** | **88.6, 82.2, 82.9** | **38.3, 36.4, 36.1** |
| Writes stopped | 7.7, 7.7, 7.8 | 8.9, 8.6, 8.4 |
| The operator's audit | 50.6, 47.1, 47.1 | 15.7, 14.2, 14.4 |
| Its ruling | 9.3, 6.9, 7.0 | 4.5, 4.2, 4.1 |
| The slowest trustee's ruling, from its head | 11.0, 10.6, 11.6 | 6.1, 4.9, 4.9 |
| Sending the fence | 1.4, 1.4, 1.4 | 2.3, 3.6, 3.5 |
| A trustee's peak, in GiB, in the first run | 2.4 | 3.6 |

That is 0.44 by medians, so the target of 0.4 is **missed** by 3 s. The stop is 0.9 s longer, and we did not find out why. The trustee's peak now includes making a base, and was not measured apart.

The operator's audit has replayed after 4 s, and ends 10 s later. At a quarter of the size, a trace showed most of that stretch to be [downloading every document again](fewer-shortcuts.md#the-price).
That was not traced at this size. It makes the ruling a second late for the slowest trustee, and the state's way to the new replica then holds up the fence for 2 s.

## The cold replay

Nothing but [one instruction](signatures.md#sse-instructions-among-vectors) was changed. This profile is of 0.14.0 on a Xeon's thread, with 20 million changes. The floors are for a whole Zen 5 core, with IFMA.

| ns a change | Measured | Floor |
|---|---|---|
| SHA-256 and SHA-512 | 661, of which that instruction 259 | 94; about 260 for SHA-256 on this Xeon |
| Signatures' points, scalars and keys | 585 | 115 |
| Records | 440 | 22 |
| Columns and tuples | 248 | 16 |
| Zstandard | 128 | 45 |
| All else | 359 | 10 |
| **All** | **2,421** | **about 300** |

No step of 1.5 times is left: signatures that cost nothing would give 1.4, and IFMA, which Go cannot emit, at most 1.2.

## Left

- The operator's audit looks for all documents before it ends, and so before a ruling can be tried.
- A long reach costs its entries. Half way back there is no waypoint, so the first such step replays from entry 0. Only an index and a slice would reach a fifth of 0.14.0's time.
- A step whose reach is that of the last has no second replay, and so builds its one state.
- A tail of 100,000 changes still builds a state, and that follows the download. It touches most stored nodes.
- A trustee who is still downloading does not start on the ruling. That would hide up to 3 s.
- The copy is a third of a kilobyte a record, as the second load was.

## The documents and the stop

**The mirrors read their whole log to send the documents.** [To leave out padding](bugs/escrow-padded-packs-hide-evidence.md), a mirror decoded and hashed each block that has a document, which is nearly every block. The download itself is small.

| Option | Outcome |
|---|---|
| Take the earlier audit's word | No: an intruder may have destroyed evidence since. |
| Skim the blocks, without their text or hashes | Not built. It still grows with the log, and is a second decoder. |
| A mirror remembers which packs are clean | Not built. It is more state, and no help after a start. |
| Send small packs unfiltered | Not built. Padding could again stall a slow link. |
| **The audit sends the hash of its list of keys, and a mirror whose pack has just those does not look at its log** (2e876170) | Chosen. Any other pack, and any replica, goes the old way. Every document still crosses and is hashed. |

By itself, in a second audit of 10 million changes and 110,115 documents on loopback, with all files in memory: the mirrors took 0.3, 1.6 and 0.5 processor seconds against 10.2, 8.9 and 9.9. The audit took 1.1, 1.4 and 1.3 s against 3.7, 3.2 and 3.3.

**The stop.** A trustee compared each mirror with the head by three requests in a row, which took 1.0 s at 300 ms. They now go at once (5f802813). That was not timed alone, and should save 0.6 s.

| Seconds, in turn on 32 quiet cores | 0.14.0, by files | With both, and `trustee attend` |
|---|---|---|
| **To the first update** | **85.9, 84.8, 86.5** | **35.2, 35.3, 34.6** |
| Writes stopped | 7.9, 7.7, 7.8 | 7.5, 7.2, 7.2 |
| The operator's audit | 48.4, 48.5, 49.2 | 13.1, 11.5, 11.9 |
| Its ruling; drafting the fence | 8.3, 7.7, 8.6; 19.5, 19.1, 19.1 | 3.7, 3.6, 4.4; 1.5, 1.4, 1.5 |
| Waiting for the slowest trustee | 0 | 7.4, 9.6, 7.6 |
| Sending the fence | 1.4, 1.4, 1.3 | 1.8, 1.8, 1.7 |
| Checking and signing the record | 4.1, 4.0, 4.1 | 3.2, 2.8, 2.9 |
| Opening the epoch | 2.0, 1.9, 1.9 | 2.4, 2.4, 2.4 |

The pairs give 0.41, 0.42 and 0.40, so the target of 0.4 is **still missed**, by about a second. The stop is now shorter than 0.14.0's, but why it had risen was never found. The opening's step now includes the last signature's way through the mailbox.

Wrong guess: that the documents were the missing 3 s. The audit fell only from 14 s to 12, and the rest of it was not traced at this size. Nor is it the limit any more.
The slowest trustee needs about 19 s for the new entries, and only then spends 5 to 6 s on the ruling. To gain more, it must pull less than 18 MB, or start on the ruling while it downloads.
