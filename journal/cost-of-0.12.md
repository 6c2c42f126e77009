# What the fixes of 0.12.0 cost

Release 0.11.0 (a854c584) and 1950bdac ran in turn, three times each, on 32 AMD EPYC cores that ran nothing else. A few small fixes came after that commit. Each bug's own entry gives what else its fix costs.

```sh
cadastre-drill generate --dir H --changes 30000000 && cadastre-drill bench recover --dir H
cadastre-drill populate --out large && cadastre-drill up --dir D --import large    # then 12 of the 40 witnesses are stopped
cadastre-drill bench serve --dir D --lookups 150000 --updates 2000 --duration 12s
```

| | 0.11.0 | 1950bdac |
|---|---|---|
| A cold recovery, in seconds | 4.65, 4.17, 4.37 | 4.33, 4.09, 4.44 |
| Its peak memory, in GB | 3.47, 3.56, 3.56 | 3.44, 3.52, 3.49 |
| Until its documents are checked, in seconds | 4.66, 4.26, 4.39 | 5.07, 4.65, 5.18 |
| The peak: updates' p50, in ms | 151, 156, 160 | 153, 156, 164 |
| Their p99 | 257, 264, 272 | 259, 270, 277 |
| The slowest | 289, 293, 305 | 281, 297, 299 |
| Lookups' p99, in ms | 8.5, 13.6, 21.9 | 10.4, 14.5, 14.8 |
| Both benchmarks, with founding and stopping the cluster, in seconds | 74.1, 72.5, 75.7 | 83.8, 80.6, 85.8 |

No verdict or answer was wrong, and no update was refused or unknown.

About 8 s of the last row is not explained. It lies outside what the benchmarks time, so probably in founding or stopping the cluster. Workers, which now send every value, were not timed.

## After the later fixes

0.11.0 and cebf6e5c ran in the same way, with each step timed. Each generated its own history, under its newest rules.

| | 0.11.0 | cebf6e5c |
|---|---|---|
| A cold recovery, in seconds | 4.71, 4.58, 4.07 | 4.93, 4.92, 5.20 |
| Its peak memory, in GB | 3.43, 3.48, 3.61 | 3.84, 3.78, 3.80 |
| Until `recover` exits (`documents_final_s`) | 4.87, 4.75, 4.13 | **36.3, 35.9, 37.2** |
| Its CPU seconds | 95, 94, 84 | 139, 136, 142 |
| The peak: lookups a second | 150,000, 150,000, 150,000 | 150,000, 149,988, 149,983 |
| Their p99, in ms | 10.3, 10.2, 31.7 | 46.3, 9.3, 11.5 |
| The replicas' cores | 11.2, 11.5, 9.9 | 10.1, 11.5, 11.5 |
| Updates' p50, in ms | 158, 152, 174 | 179, 158, 158 |
| Their p99 | 268, 253, 289 | 297, 262, 262 |
| The slowest | 309, 276, 315 | 356, 289, 285 |
| Answers counted wrong, of 1.8 million | **5**, 0, 0 | 0, 0, 0 |
| `generate`, in seconds | 57.8, 55.7, 47.6 | 45.5, 43.6, 51.2 |
| `bench recover` | 9.4, 9.2, 8.4 | 40.3, 40.0, 41.8 |
| Deleting its files | 0.8, 1.0, 1.0 | 3.7, 3.4, 3.2 |
| `populate` | 13.7, 13.1, 41.7 | 11.4, 11.6, 10.8 |
| `up` | 36.8, 36.3, 57.4 | 43.8, 46.1, 42.1 |
| `bench serve` | 21.3, 19.8, 22.4 | 21.3, 20.8, 20.5 |
| `down` | 0.3, 0.3, 0.3 | 0.4, 0.3, 0.3 |

No verdict was wrong, no lookup failed, and each run saved all 24,000 updates. The host was busiest in the third run of 0.11.0 and the first of cebf6e5c.

**The peak holds.** One run on a shared machine had hinted that lookups a second fell by half between 837369c1 and d9191ea6. At the peak, replicas and clients use the same cores as before. The highest rate was not measured.

**The 8 s** that were not explained above are probably in `up`, which imports 4 million records and takes 5 to 10 s longer than in the two quiet runs of 0.11.0. The fix that costs this was not sought.

**Writes resume 8% later, by medians, but `recover` then runs for 31 s more.** The cause is [the fix](bugs/incident-own-copy-hides-lost-entries.md) in 4d025428, which asks a node for one entry in each 256, to find those that only the recovery still has. On a busy machine, with timestamps added, `handOnKept` took 3.3 and 4.2 s for 2.5 million changes, and 13.6 s for 7.5 million. The check of documents took 3 to 9 s there, and did not grow. In proportion, 600 million changes would take about ten minutes, with writes running. The fix prevents a loss, so it stays.

**The five wrong answers of 0.11.0 are not explained.** The script kept their count and not their text. The load counts a bad proof, a wrong record, and an answer from before a change that it has saved. Three clean runs do not show that the cause is gone.
