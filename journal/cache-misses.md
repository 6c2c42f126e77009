# The last tenth of a cold recovery

## Problem

Release 0.10.0 missed both targets of the main job against 0.7.0: 0.88 of its time for 100 million changes on 32 cores, where 0.85 is needed, and 0.80 in 3.6 GiB for 5 million records on 8, where 0.7 in 3.5 is.
[By functions](cold-recovery.md) the profile was flat, and the arithmetic near its floor.

## Where the time goes

Release 0.10.0 on a quiet machine without AVX-512, from its log and from `/proc/stat`. "2M" has 2 million records, 12,000 holders and 20 million changes.

| Seconds, in the median run | 100M on 32 cores | 2M on 8 |
|---|---|---|
| Fence and head | 0.20 | 0.19 |
| Scan, shards and the state | 9.59, on 29 to 31 cores but for the last 0.3 | 8.26, on 7 or 8 but for about 0.9 |
| Record, seed and epoch | 0.36 | 0.40 |
| Five replicas, to the first update | 0.53 | 1.49 |
| All | 10.69 | 10.36 |
| The processor time of `recover`, over the cores | 8.58 | 7.26 |
| Each run, and those of 0.7.0 in turn | 11.29, 10.66, 10.69; 13.40, 13.10, 12.23 | 11.02, 10.35, 10.36; 15.85, 15.29, 13.98 |

So on that host the same code took 0.82 of the time of 0.7.0, and not 0.88. Hosts differ by more than the gap, and a target holds only with slack.
No serial stretch but the replicas' is worth over 4%, so the rest must come from processor time. The [roofline](cold-recovery.md#roofline) counts no waits for memory.
A profile by instruction showed them: with a million records, three single loads took 58, 47 and 42 ns of a change's 3,190, each after code that was meant to have fetched its line.

## What each change gains

These are ns of processor time for a change, in the stage that each change touches, from one `perf` run before and one after. They ran with AVX2 on 8 threads of a Zen 5 machine under a load of 60 to 100.
Each profile is scaled so that SHA-512 and the decoding of R, which did not change, take 265 ns. Other stages that did not change then agree within about 7%, and once 13%.
"Standard" has 20 million changes. "Records" has 1.2 million records, 30,000 holders and 12 million changes.

| Change | Stage | Standard | Records |
|---|---|---|---|
| **A shard first works out where a group's values are, and then reads them** (d249995a) | Fetching | 94 to 86 | 206 to 169 |
| **The quick write does not read a title's ID**, which lay in its second cache line (the same) | The write, without the edit | 56 to 55 | 117 to 81 |
| **Words are fetched for each run of 512 entries**, and not for a block of 2,048 (1f0e7542) | Building entries | 117 to 107 | 181 to 122 |
| **A stamp's end comes from two single words**, and not from a mask of 24 bytes (07daadbf) | The edit | 135 to 122 | 181 to 173 |
| **Keys go by their words' numbers** (fd9c95a6) | Finding keys | 25 to 9 | 49 to 23 |
| **Scanners share the decoded keys** (the same) | Decoding keys | 20 to 11 | 71 to 39 |
| **Unusable keys are a set that is nearly always empty**, and not a flag for each (the same) | The verifier's rest | 37 to 42 | 67 to 53 |
| **Multipliers lie around zero**, so that 11 weights in 12 have no third word (the same) | Scalars | 32 to 31 | 34 to 30 |
| All of those | All but page faults | 1,911 to 1,817 | 3,322 to 3,039 |
| **A replica reads through a snapshot's block before it parses it** (eaeb3f80) | Parsing, in ns a record, of about 900 for its load | | 132 to 59 |

| Memory, on "Records" | By heap profile, before |
|---|---|
| **A chunk lets go of the lists that an import left in it** (27076123) | 119 MB |
| **The copies that the bisection read from near sources are dropped** (the same) | 89 MB |
| **Fewer dictionaries are kept from disks** (the same) | 40 MB at 50 million changes, by count |
| **The lean pace begins at 1.5 GiB** (the same) | With 4.3 million records, a live heap of just under 2 GiB grew by half during the import, which was the run's peak |
| **Scanners share the working memory of the keys' sums** (fd9c95a6) | 192 MB, for eight that each need it a tenth of the time |

## Outcome

In turn on one history, on a machine without AVX-512 that ran nothing else of ours. No verdict was wrong.

| | 0.7.0 | New | Ratio of medians | Target |
|---|---|---|---|---|
| 5 million records and 50 million changes on 8 cores, c1afb530: seconds | 40.5, 44.0, 43.2 | 31.5, 27.0, 28.8 | 0.67 | 0.7 |
| Processor seconds of `recover` | 201, 243, 238 | 181, 149, 162 | 0.68 | |
| Its peak, in GiB | 8.8 | 3.37, 3.46, 3.41 | | 3.5 |
| 100 million changes on 32 cores, 266c03d3: seconds | 16.60, 19.15, 21.26, 12.56, 13.90 | 17.33, 12.85, 18.01, 12.33, 10.69 | 0.77 | 0.85 |
| Processor seconds of `recover` | 321, 342, 346, 294, 321 | 305, 281, 321, 300, 265 | 0.93 | |
| Seconds for which the virtual cores waited for the host's | 113, 169, 241, 7, 17 | 182, 62, 179, 17, 4 | | |

The host of the 100 million was overloaded. Its pairs give 0.67 to 1.04, and its sums 0.85, so those runs do not show that the target holds, nor what this work gained there.
The best evidence remains the 0.82 above, from before it. Another host gave 10.9, 10.0 and 10.7 s at d055112e, with no run of 0.7.0 on that history.
With 5 million records the first pair alone gives 0.78, so the slack is less than the host's noise. The goals of 0.4 and 2 GiB are far off.
The peak fell by 0.2 GiB, where the heap profiles promised about 0.35. Those were of a quarter of the size, and we took none at full size.
Earlier, 0.9.0 took 31.3, 27.6 and 28.6 s in 4.0 GiB, in turn with 43.8, 37.0 and 37.5 s for 0.7.0. Timed alone on another host, 0.10.0 took 30.4, 33.0 and 33.5 s in 3.7 GiB.

## Why the verdicts are the same

- A multiplier is still one of 2^128 consecutive integers, which is all that the proof in `curve/mixing.go` uses.
- The shared cache compares all 32 bytes of a key, and holds only usable ones.
- A word's number is believed. A stale one would let one key sign for another, so the numbers are forgotten whenever the dictionary's address changes. The shards already rest on that: a dictionary that has been shown never changes.
  `TestAKeyCannotSignForOneWithItsNumberInAnotherDictionary` accepts all of its 30 forgeries if that call is removed.

## Other shapes

These have 4 million changes, from a seed that nothing was tuned to, with AVX2 on 4 threads of the busy machine, in turn. No verdict was wrong. Fixed costs are a third of such a run, and the noise hides this work's gain.

| Seconds | 0.7.0 | Before | eaeb3f80 | Its median processor time against 0.7.0; against before |
|---|---|---|---|---|
| `short-lived-keys` | 3.9, 3.9, 4.4 | 3.7, 3.3, 3.4 | 3.7, 5.3, 2.5 | 0.86; 0.97 |
| `one-record` | 2.9, 3.2, 3.2 | 3.3, 2.6, 2.7 | 2.8, 2.9, 2.7 | 0.81; 0.97 |
| `bad-signatures-thin` | 8.4, 3.7, 4.5 | 3.3, 3.2, 3.3 | 3.7, 3.2, 3.0 | 0.75; 1.00 |
| `resale` | 4.3, 4.3, 3.4 | 3.8, 3.4, 2.8 | 4.0, 3.4, 2.8 | 0.81; 0.97 |
| `imported` | 2.9, 3.1, 3.1 | 2.6, 2.5, 2.6 | 2.9, 2.5, 2.4 | 0.81; 0.98 |
| `every-chunk-damaged` | 5.5, 4.5, 5.0 | 5.0, 5.5, 4.4 | 4.2, 5.4, 4.6 | 0.96; 0.87 |

## What failed, and wrong guesses

- **Hashing a message's inner blocks where they lie** (1ee66807, reverted in 2c60a057). Masking its two ends cost what the copies had: 249 ns against 250.
- **A lock for each place of the key cache, taken at once.** Each waited for its cache miss in turn, and 71 ns became only 57. A hash that is read first, without the lock, gave the rest.
- **Sorting a trie's keys by splitting on bits** took 20 ns a change for 30, which is 0.3%. It was a throwaway of 20 lines.
- We suspected that Zen 3's penalty for SSE among AVX instructions explained why the last release's gains did not carry over. The disassembly of the hot loops shows no such switch.
- The earlier count that keys by their words would gain nothing was wrong. The hash and two misses were paid for every signature, and not only for rare keys.

## Counted, and not built

| Idea | Why not |
|---|---|
| One sum of keys for the spans of four scanners, each of which goes on with a spare verifier | 2 to 3%, for 320 MB on 8 cores, where memory is the tighter target |
| Edits kept in a log, and merged every few million | 7% of the standard history, nothing with 10 changes a record, and a second way to apply an edit |
| A new replica that serves from the seed's file, and builds its packs later | 5% with 5 million records, only because five replicas share the 8 cores. Lookups would be slow meanwhile, and the seed would have to stay. |
| Columns of numbers stored plain | 1% of the time for 1.4% more bytes, which a trustee on a narrow link pays in full |

Spans of 16 chunks, 8 shards, pages of 1,024 signatures, no reading ahead of the bins, and more room for chunks were to be timed on that machine, and were not.

## Little memory, kills and damage

The real programs were killed and run again under `GOMEMLIMIT`, and the drill compared the outcome with what was planted. The last three rows are of eaeb3f80. No verdict was wrong.

| History | Limit, MiB | What was done |
|---|---|---|
| `stolen-keys`, `takeover`, `second-recovery` and `resale`, with 100,000 records | 120 | An audit killed as its reference file appeared; `recover` killed at its start, and at its seed |
| 4.3 million records, under a ruling that reaches back 4% | 1,800 | An audit killed at its waypoint; one bit of the reference file flipped; `recover` killed twice |
| The same, cold, with a ruling of 60% | 1,500 | Nothing. It peaked at 1,883 MiB. |
| The same, with no ruling | 2,500 | `recover` killed in its replay, and at its seed |
| 1.2 million records, with a ruling tried and withdrawn | 1,300 | 2,000 bits of the reference flipped under a running `recover`, which ended with status 74; the file cut in half; a kill |

An audit that was killed just after its first waypoint read the log from its start again. With 700 MiB for a million records, an audit took over 200 s to reach its first waypoint, and we stopped that trial.
