# The slowest trustee's bytes and round trips

## The problem

[The prepared incident](cost-of-a-ruling.md#the-documents-and-the-stop) took 0.41 of 0.14.0's time, against a target of 0.4. A build that logged every request, and sampled the stacks that waited,
followed the operator and the trustee at 15 Mbit/s and 300 ms. Requests were counted at a tenth of the size, and times are from the full 40 million changes on 32 quiet cores.

## What was found, and done

The changes were timed together. The last column has what the traces show of each, or the round trips that it removes.

| Found | Done | Gain |
|---|---|---|
| The operator's audit spent 5.5 s of 11 on the tail's seals, on one core. The choice of the trie went by the log's length, and the tables' cost goes by the records. | It goes by the records. | The audit takes 7.4 s, from 11.0 |
| Each status closed its connection, which suits a node among 1,000 witnesses. So a command's next question began with a handshake. | Commands keep theirs. A search for epochs no longer cancels its last calls at once. | 1 round trip for each question, and more with TLS |
| A node's checkpoint, its extent and three tiles were asked for in turn. | The extent goes with the checkpoint, and again only if it is shorter. The tiles go at once. | 3 for each new head |
| 3.6 MB of clocks shared the link with the entries, after it had idled while the head was settled. | They are asked for first. | The download takes 8.5 s, from 10.1. The head's own calls are slower meanwhile. |
| After the download, one core applied the tail to the trie. Nearly half of that was opening stored nodes. | Three others open them, 1,024 entries ahead. | 1.9 s, from 3.5 |
| A new ruling waited for the search for epochs. | It starts first, and is dropped if there is a newer one. | 2 round trips |
| A mirror's log was compared tile by tile at the opening. | All levels at once | 2 of the operator's, in the stop |
| The briefing's 400 kB of JSON were parsed dozens of times, for an order that it lacked. | Not without that word | 0.45 s of the operator's processor time, on a busy machine |

| Seconds | 0.17.0 | With those |
|---|---|---|
| **To the first update** | **33.2, 34.2** | **28.3, 29.3** |
| Writes stopped | 8.0, 7.7 | 6.5, 6.7 |
| The slowest trustee has the head; the entries; their state; the ruling | 4.3; 15.1; 18.6; 24.3 | 3.9; 13.0; 14.9; 19.9 |
| Checking and signing the record | 3.7, 3.5 | 2.7, 2.8 |

The two columns are from two machines of one kind, and were not run in turn. The slower new run was being profiled. No verdict was wrong. [Figures](figures-0.18.md#what-the-manual-gave-up-to-0190) has the method.

Two more changes followed from the last traces, and were not timed by themselves. The state took 7 s to reach the new replica, at 8 pieces for each round trip, and 16 are now allowed.
And a trustee saved its progress while the ruling's replay needed the cores, so a turn of under a minute now goes unsaved if another ruling waits.

## What failed

- **Fetching a whole stored chunk in place of its last 55% as tiles** (with 0bb701bd, undone by fbba476e). Tiles take 152 bytes an entry and stored chunks 80, but that read fetches the segment's dictionary again, which is 0.85 MB.
- **Asking for the extent at once** at first let a node count as open whose checkpoint had timed out. The test of slow mirrors found it.
- **Wrong guess: that the trustee built a state after its download.** With 4 cores the tail counts as short, and goes to the trie.

## Left

The goal of a quarter, or 21 s, is **missed**. The trustee still needs 4.5 s before its first entry, 8.5 for 14 MB, 2 for the trie and 5 for the ruling, and 8 s follow its signature on the fence.

- Tiles in the stored form would save 3 MB, but need a new call, in which a node encodes for anyone who asks.
- The ruling's replay could begin during the download, but it takes the tail's signatures and state from the replay before it.
- Chunks share a narrow link and end together, so the trie cannot start on the first.

## Where its time goes in 0.20.0

This is one run of 6 million changes and 300,000 records on a busy machine, with the bytes of a second. It took 25.2 s, of which writes stopped for 6.6. The slowest trustee's floor for the new entries is 5.8 s. Nothing here was changed. At 40 million the incident takes [0.84 of 0.17.0's time](../docs/figures.md#other-recoveries), where the aim is 0.8: the audit 7.3 s, the ruling 3.8, the draft 1.2, the trustees 7.7, and the rest 7.4.

| The slowest trustee | s | MB |
|---|---|---|
| Three searches for epochs, the vouches, and the head | 3.9 | 3.6 of clocks |
| Opening the sources and its progress | 0.8 | 0.2 |
| The new entries | 9.8 | 5.8 stored, and 7.8 as tiles |
| The ruling | 2.3 | |
| From its signature on the fence to that on the record | 5.1 | 1.0 |
| From there to the first update | 3.3 | |

The processors are under a tenth busy. The worst gap is still the entries outside whole chunks, which take nearly twice the bytes.
