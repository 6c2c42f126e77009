# The runs behind the figures of 0.18.0

[The manual](../docs/figures.md) has the commands. The machines had 32 virtual EPYC cores without AVX-512. "Withheld" is the steal time of `/proc/stat`, as a part of all 32 cores.

## The first series, at bb636316

The host was the worst that we have had. The manual gives every run of the cold recovery, the prepared incident, the upkeep and the page.

| Scene | Withheld | Remarks |
|---|---|---|
| Cold recovery | 7% | Each turn ran 0.14.0, this release and the baseline. The pairs give 1.38, 0.51 and 0.85 of 0.14.0's time, so the host decided the first two. The medians give 0.82, and 0.29 of the baseline's. [A quieter series](first-write.md#a-third-attempt) is better evidence for the aim of 0.95. |
| Prepared incident | 0.2%, 9% and 2% | The pairs give 0.28, 0.51 and 0.38, and the medians 0.32, against an aim of 0.4. |
| Replacing a witness | 0.1% | A client ran `holder set` in a loop, at 0.1 s a write. With a mirror frozen the whole command took 8.4 to 8.8 s, and otherwise 1.1. |
| The page | 17% | It ran on 12 cores, beside the imports and a generator. On another busy machine, cffd25e4 took 4.5 to 4.7, 5.4 and 6.0 to 6.5 s. |
| `import`; `reconcile` | About 17% | The series ran out of time, and its first run was not kept. This release took 7.2; 11.2 and 6.9; 21.5 s. Between them 0.14.0 took 22.4; 31.7, and then 38.8 for its last import. |
| `notices` | | Failed: its history was not generated in the 4 minutes allowed. |

Four recorders lost the leader's site side by side, on 7 cores each, while 23% was withheld. **All four failed,** with 16 violations of `slow-writes` and none of another kind. A round trip within a recorder took up to 0.63 s.

| | The slowest saved edit of each loss, in seconds |
|---|---|
| `hold` | 1.60, 1.56, 4.39, 1.77, 2.63, 1.50, 1.68, 2.17, 2.46 |
| `freeze` | 1.46, 1.67, 2.51, 1.40, 2.73, 2.10, 1.46, 3.57, 1.44 |
| `break` | 1.48, 2.22, 1.51, 2.41, 1.44, 1.48, 1.43, 2.42, 2.06 |
| `kill` | 1.36, 1.38, 1.57, 2.34, 2.54, 1.30, 2.39, 1.42, 2.48 |

## The second series, at 9397965e

This host withheld under 0.3%. The manual gives every run of the peak, the thousand witnesses and the imports. The series ran out of time in this release's third `import`.

The losses of a site were repeated with the same flags and cores, to tell the host from the code. The recorders found no violation, and a round trip within one took at most 0.026 s. Nothing was done to failover in between, so the aim of 2 s holds only while the nodes have their cores.

| | The slowest saved edit of each loss, in seconds | The slowest of any outcome |
|---|---|---|
| `hold` | 1.72, 1.56, 1.78, 1.52, 1.45, 1.60, 1.42, 1.45, 1.55 | 2.26 |
| `freeze` | 1.55, 1.73, 1.37, 1.47, 1.50, 1.45, 1.62, 1.50, 1.40 | 5.00, in five losses |
| `break` | 1.49, 1.41, 1.31, 1.40, 1.36, 1.34, 1.52, 1.30, 1.34 | 2.05 |
| `kill` | 1.36, 1.42, 1.54, 1.46, 1.36, 1.49, 1.36, 1.40, 1.52 | 2.17 |

Among 1,000 witnesses at 200 updates a second, the p99 was 549, 444 and 498 ms, in turn with 885, 803 and 594 for 0.14.0. The reason for the 143 refusals on 8 cores was not kept.

## On the machine that ran the tests

8a0116c3 lost the leader's site 36 more times with the same flags, beside a little other work. The slowest saved edit of a loss took 1.22 to 1.73 s. One of those runs [failed a new check of first watches](promise-checks-0.18.md), which was wrong.

With that machine idle, the page's first answer took 3.98, 4.02 and 4.08 s at 30 ms, 4.71, 4.76 and 4.75 at 150, and 5.68, 5.68 and 5.66 at 300. In the first series it took 4.8 to 5.3, 5.5 to 5.8, and 6.4 to 6.5.

From `make dist`'s archive, on 2 cores and with an empty build cache, `make demo` took 151 s, and `make test` then 297 s. Their files were in memory.

## Not measured on this release

[`notices`](figures.md#notices-in-0170), [a thousand members](figures.md#many-members-in-0170), and [a spare signer](where-the-time-goes.md#a-signer-vanishes) have only earlier figures, which left the manual.

## The crowd's priority, read again

2456ca93 gives the drill's members the lowest priority. It changes no limit, count or check, and the thread that it lowers ends with its child. It is sound, since real members do not share the nodes' cores, and it can only lengthen the members' times.
But starved members also ask less of the replica, so the updates' p99 is for a somewhat lighter load than a thousand real machines would bring.
