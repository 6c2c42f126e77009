# What the fixes of 0.13.0 cost

Release 0.11.0 (a854c584) and 587c3414 ran in turn, three times each, on 32 virtual AMD EPYC cores, with [the commands of 0.12.0](cost-of-0.12.md): 30 million changes, and 4 million records with 12 of 40 witnesses stopped. So the table has the cost of both releases' fixes. Later fixes were not timed, among them 5ba4c228, which changes what a recovery hands on.

**The host was busy.** In each run of about three minutes, the cores waited 166 to 375 s for it in all.

| | 0.11.0 | 587c3414 |
|---|---|---|
| A cold recovery, in seconds | 4.69, 6.11, 4.93 | 6.10, 6.52, 5.26 |
| Its peak memory, in GB | 3.27, 3.37, 3.64 | 3.70, 3.58, 3.73 |
| Until `recover` exits (`documents_final_s`) | 4.88, 6.19, 5.06 | **28.7, 24.6, 22.2** |
| Its CPU seconds | 97, 108, 95 | 131, 130, 118 |
| Read from disk, in GB | 3.42, 3.38, 3.42 | 6.32, 6.32, 6.32 |
| The peak: lookups a second | 146,642, **107,495**, **100,354** | 149,505, 149,971, 150,000 |
| Their p99, in ms | 350, 4,784, 5,898 | 52, 14, 28 |
| The replicas' cores | 8.7, 7.3, 7.3 | 9.6, 10.9, 9.8 |
| Updates' p50, in ms | 209, 247, 252 | 186, 162, 179 |
| Their p99 | 502, 418, 610 | 303, 270, 299 |
| The slowest | 578, 457, 692 | 365, 313, 363 |
| `generate`, in seconds | 60.3, 55.2, 48.4 | 63.2, 70.8, 71.0 |
| `bench recover` | 9.3, 11.4, 9.5 | 37.7, 29.4, 27.5 |
| `populate` | 14.4, 15.4, 11.9 | 10.5, 11.0, 10.3 |
| `up` | 43.1, 45.7, 41.8 | 45.0, 40.6, 42.1 |
| `bench serve` | 23.4, 30.3, 30.5 | 20.6, 20.2, 20.7 |
| Waiting for the host, in core-seconds | 166, 375, 325 | 336, 359, 318 |

No verdict or answer was wrong, no lookup failed, and each run saved all 24,000 updates. The five wrong answers that 0.11.0 once gave did not show again, and stay unexplained.

**The peak holds,** to within 0.4%. 0.11.0 fell short of it, but met it in the three runs beside cebf6e5c. The host is the likely cause, although both waited about as long for it. This is no evidence of a gain.

**Writes resume 24% later, by medians** (6.10 s against 4.93). The ranges overlap, but the new commit was slower in each pair. The figure for 0.12.0 was 8%, and these runs cannot tell whether it grew.

**`recover` then runs for 17 to 23 s more.** For 0.12.0 it was 31 s, in other runs.
