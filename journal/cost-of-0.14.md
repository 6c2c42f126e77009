# What the fixes of 0.14.0 cost

Release 0.11.0 (a854c584) and 08d15d9a ran in turn, three times each, on 32 virtual AMD EPYC cores that ran nothing else, with [the commands of 0.12.0](cost-of-0.12.md): 30 million changes, and 4 million records with 12 of 40 witnesses stopped.
So the table has the cost of three releases' fixes. Those after 08d15d9a were not timed. Each bug's own entry gives what else its fix costs.

| | 0.11.0 | 08d15d9a |
|---|---|---|
| A cold recovery, in seconds | 4.51, 4.42, 4.42 | **5.29, 5.16, 5.38** |
| Its peak memory, in GB | 3.37, 3.41, 3.50 | 3.69, 3.74, 3.70 |
| Until `recover` exits (`documents_final_s`) | 4.67, 4.55, 4.57 | **24.9, 20.8, 21.7** |
| Its CPU seconds | 93, 93, 91 | 127, 122, 123 |
| Read from disk, in GB | 3.42, 3.42, 3.42 | 6.32, 6.31, 6.32 |
| The peak: lookups a second | 150,000 in each | 150,000 in each |
| Their p99, in ms | 13.0, 11.6, 38.4 | 10.6, 16.1, 14.0 |
| The replicas' cores | 11.0, 11.9, 11.6 | 11.9, 11.7, 11.8 |
| Updates' p50, in ms | 165, 158, 156 | 156, 163, 162 |
| Their p99 | 272, 262, 261 | 259, 272, 266 |
| The slowest | 293, 283, 289 | 285, 307, 289 |
| `up`, which imports the records, in seconds | 40, 39, 36 | 48, 45, 44 |
| Waiting for the host, in core-seconds | 45, 7, 10 | 31, 15, 14 |

No verdict or answer was wrong, no lookup failed, and each run saved all 24,000 updates.

**The peak holds,** with nothing refused.

**Writes resume 20% later, by medians** (5.29 s against 4.42). The host was quiet this time, and the ranges do not overlap. That agrees with the 24% of [0.13.0](cost-of-0.13.md), so most of it came before this release. The fix that costs it was not sought.

**`recover` then runs for 16 to 20 s more,** as in 0.13.0, while it checks that the nodes hold what it kept.

## The main job, and the old scripts

At 5d99b495, `bench recover` ran on each of the 25 attacks, at 100,000 changes, with no workers and with two. None of the 50 runs had a wrong verdict.

At c5c8f2ad, 158 of the 165 scripts of the bugs in 0.11.0 passed. Three show bugs that are still open: the lost site's 2 s, Q72 and Q102. Four can no longer set their scenes up, and each has a Go test that another model checked.
