# The dense coding

## Problem

In the full-size incident the slowest trustee pulled 5.1 GB at 15 Mbit/s, and the first update came after 47.3 minutes. It must come within 41, which allows about 4.35 GB. Of the 4,802 MB that a check needs, 3,071 are signatures and seals, which do not compress. The stored form packs the rest in blocks of 2,048 entries, so that one proof costs one small read. A download needs no such blocks.

A first trial sent one prelude of words, holders and keys for each 2^23 entries, and coded each chunk with a hand-written adaptive arithmetic coder. It saved 18%. But it had no bounds, panicked on bad input, coded only what its own prelude listed, and had seen only the drill's data.

The coding is private to this implementation. Its output is hashed as the stored form is, so it adds nothing to trust, and no specification describes it. Package `internal/store/dense` does.

## Inputs

| Name | What it is |
|---|---|
| Drill's log | One whole stride, segments 664 to 671, of `generate --changes 600000000 --attack board`: 7,136,000 changes |
| Real text | The same entries, with each record's fields from a random object of LACNIC's dump of 2021-07-29: city, country, status and two dates. Clocks come in bursts and lulls, and each signer's is off by 10 ms to 3 s. |
| Drill's state | That history's last state: 943 MB plain |
| Real state | LACNIC's dump and delegated file, imported: 82 MB plain |

## Options

MB sent, with the prelude. Every chunk and piece of the trial and of the chosen coding was coded and decoded. Of the other rows only the sizes were taken.

| Option | Drill's log | Real text | Drill's state | Real state |
|---|---|---|---|---|
| As stored or sent before | 710.2 | 636.3 | 468.0 | 10.28 |
| The trial: its own model, and the arithmetic coder | 602.1 | 579.5 | 249.4 | 12.83 |
| Columns, but the text by Zstandard with a 1 MB dictionary (one chunk in 16 sampled) | 628.9 | 575.9 | | |
| Columns, the long ones all by Zstandard at its best level | 592.0 | 567.5 | 219.5 | 3.39 |
| **Columns, each by the library's FSE or Zstandard, whichever is shorter** | **590.6** | **566.3** | **217.8** | **3.44** |
| The same columns, with the arithmetic coder wherever that is shorter | 590.0 | 565.9 | 217.0 | 3.41 |

So the hand-written coder gains 0.1% on a log and under 1% on a state, and is gone. All the gain is in taking the input apart: ranks in a prelude, and a column for each context. That part has to be our own, since it knows the layouts. Words and templates stay too: they halve what Zstandard's dictionary makes of the text, which is 230 MB, or two minutes, at full size.

Commit 93d89f52 has the trial's coder, and `_trial/measure`, which printed these numbers. b42147fc reverts it.

CPU, in microseconds a change, on two segments of the drill's log. The two codings took turns, three times, on a machine that was busy with other work:

| | Trial | Chosen |
|---|---|---|
| Survey | 5.2, 4.5, 3.4 | 4.6, 4.1, 4.2 |
| Encode | 6.0, 5.9, 4.9 | 4.3, 3.5, 3.6, with a decoding to check it |
| Decode | 3.1, 3.3, 2.8 | 1.2, 1.0, 1.0 |

In single runs, a stride took 30 s to survey, 26 to encode and 7 to decode. The drill's state took 20, 26 and 10, against the trial's 20, 63 and 46. `BenchmarkAHistory` times the same steps.

## Where the bytes are

Bytes a change, in the drill's log:

| Part | Trial | Chosen |
|---|---|---|
| Signatures and seals | 70.39 | 70.39 |
| Text | 5.36 | 5.20 |
| Holders and ranges | 2.96 | 2.95 |
| Stamps | 2.40 | 2.33 |
| Keys, and operations that are not on records | 2.42 | 1.08 |
| Kinds and forms | 0.33 | 0.33 |
| Prelude | 0.51 | 0.48 |
| **All** (99.5 as stored) | **84.38** | **82.76** |

The trial spelled out every key of a change with several signatures. Now any 32 bytes that the prelude lists are found in any operation, with no model of its layout.

A check of the full-size incident reads 43.3 million changes and one state. By these rates it needs **3,830 MB**, against 4,802 before and 3,931 with the trial. With the 232 MB that were lost to a liar and a kill, that is 38 minutes. This is an estimate, and not a run. Only 780 MB of it are not signatures or seals, so no coding can take off much more.

## Choices

- **Any prelude codes any input.** What is not listed is spelled out, and what does not parse goes as it is. So the survey may forget rare strings to bound its memory, and an intruder's junk or a later version's operation costs only bytes. Import chunks pass through too, and gain nothing.
- **A piece finds its own first pair,** by looking for four in a row. The trial needed the whole state in memory to know where pieces were cut.
- **The encoder decodes its own output.** That takes about a third of its time. Without it, a bug would make honest mirrors look like liars.
- **The decoder has no `recover`.** It checks every length against a limit before it allocates, and every turn of a loop uses up a byte of a column. Columns hold 32 MiB at most, and so does the output. `FuzzDecode` starts from forms whose columns are left unpacked, since a changed byte in a packed one seldom gets past the library.
- **The same input gives the same bytes,** within one release. Another version of the library may pack otherwise, and both forms decode. `TestThisVersionStillMeansTheSame` fails if the meaning changes while `Version` does not.

## Wrong guesses

- **An adaptive coder is needed for symbols that cost under a bit.** FSE spends fractions of a bit too, and a chunk is long enough to pay for a table in each column.
- **What suits the drill suits a registry.** The trial made the real state a quarter larger than it was. Most of that went on pairs which it had no model for, such as buckets with a holding and a record.
- **Imported records have no stamp.** They have their chunk's index. Coding a floor by its neighbour's took the real state from 4.19 to 3.44 MB, and left the drill's as it was.
- **Real text gains as much.** Its log shrinks by 11%, and the drill's by 17%, because it is smaller to begin with. It still takes fewer bytes: 79.4 a change.

## Not measured, or left

- LACNIC's dump has no free text, so nearly all its values go whole. Templates and words were tried only on the drill's. The ranges and the order of the changes in both logs are the drill's too.
- Contacts' tombstones take 43 MB of the drill's state, of which 28 are random keys. A model of their stamps might save 7, or four seconds.
