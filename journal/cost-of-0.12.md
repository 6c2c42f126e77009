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
