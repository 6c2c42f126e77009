# Figures of earlier builds

Current figures are in [figures](../docs/figures.md).

## What the fixes up to 0.6.0 cost

Each release ran three times, in turn, on an otherwise idle machine with 32 AMD EPYC cores and no AVX-512. Each recovered the history that its own drill writes.
0.6.0 was at d5a21b3 for that, and at a9ffeff for the peak. 0.4.0 is caa590d.

```sh
cadastre-drill generate --dir D --changes 100000000
cadastre-drill bench recover --dir D
cadastre-drill bench recover --dir D --audit-first
cadastre-drill generate --dir K --changes 10000000 --attack stolen-keys
cadastre-drill bench recover --dir K
```

| 100 million changes, with no ruling | 0.6.0 | 0.4.0 |
|---|---|---|
| `recover`, cold, in seconds | 10.9, 10.7, 10.5 | 10.6, 10.1, 9.9 |
| From then to the first lookup | 0.76, 0.71, 0.67 | 0.48, 0.48, 0.42 |
| The audit | 12.9, 12.6, 12.8 | 11.8, 11.5, 10.7 |
| `recover` straight after it | 3.4, 3.4, 3.5 | 0.92, 0.95, 0.96 |
| From then to the first lookup | 1.01, 0.94, 1.09 | 0.52, 0.45, 0.48 |
| From its start until the report on documents is final | 13.3, 12.4, 13.6 | 1.3, 1.3, 1.4 |
| Its peak memory, in GiB | 1.9, 1.9, 2.0 | 1.0, 1.0, 1.0 |

A recovery that goes on from an audit hashes the whole log again, and then checks every document again. So the time for which writes stop grows with the log.

| 10 million changes, under a ruling | 0.6.0 | 0.4.0 |
|---|---|---|
| `recover`, cold, in seconds | 2.7, 2.8, 2.9 | 2.1, 2.1, 2.0 |
| From then to the first lookup | 0.36, 0.38, 0.41 | 0.33, 0.33, 0.33 |
| From its start until the report on documents is final | 3.6, 3.7, 3.9 | 2.3, 2.4, 2.3 |

Under a ruling, 0.6.0 [replays once more](../docs/ruling.md#forgeries-that-a-ruling-makes-valid). The times are of the attack's first recovery. A longer log was not measured under a ruling.

The peak is `bench serve --lookups 150000 --updates 2000 --duration 20s` on [4 million records](../docs/drill.md#load), with 12 of 40 witnesses killed and no added delay.
Every update was saved, and no lookup failed.

| At the peak, in milliseconds | 0.6.0 | 0.4.0 |
|---|---|---|
| Updates' p50 | 309, 305, 307 | 309, 309, 303 |
| Updates' p99 | 557, 553, 553 | 549, 553, 545 |
| The slowest update | 606, 586, 590 | 590, 598, 586 |
| Lookups' p50 | 1.18, 0.99, 0.99 | 0.69, 0.73, 0.64 |
| Lookups' p99 | 38, 36, 37 | 18, 21, 14 |
| The slowest lookup | 72, 71, 79 | 55, 53, 47 |

Lookups were slower in every run, and their p99 doubled. The cause is not known. The load took about 13 cores, against 12, and the replicas no more than before.
Cores also waited longer for the host: 24, 11 and 15 s over a whole run, against 11, 12 and 1.

## An earlier build of 0.7.0

These are of d317735, by the method in the manual.

| 100 million changes, with no ruling | 0.7.0 | 0.4.0 |
|---|---|---|
| `recover`, cold, in seconds | 11.9, 13.3, 12.3 | 11.3, 11.6, 13.4 |
| From then to the first lookup | 0.70, 0.79, 0.78 | 0.48, 0.54, 0.55 |
| The audit | 14.2, 16.0, 14.4 | 11.9, 13.5, 14.6 |
| `recover` straight after it | 3.7, 3.9, 3.7 | 0.87, 1.17, 1.14 |
| From then to the first lookup | 1.12, 1.17, 1.07 | 0.49, 0.54, 0.60 |
| From its start until the report on documents is final | 14.6, 15.4, 15.3 | 1.3, 1.6, 1.6 |
| Its peak memory, in GiB | 1.9, 1.6, 1.6 | 1.0, 1.0, 1.0 |

## What the fixes of 0.5.0 cost

Each release ran three times, in turn, on an otherwise idle machine with 32 AMD EPYC cores. Each recovered the history that its own drill writes, with no ruling. 0.5.0 was at bdd0817 for that, and at 90e4df6 for the peak.

```sh
cadastre-drill generate --dir D --changes 100000000
cadastre-drill bench recover --dir D
cadastre-drill bench recover --dir D --audit-first
```

| 100 million changes | 0.5.0 | 0.4.0 |
|---|---|---|
| `recover`, cold, in seconds | 10.6, 10.3, 10.5 | 10.5, 10.7, 10.4 |
| From then to the first lookup | 0.68, 0.66, 0.70 | 0.47, 0.47, 0.48 |
| `recover` straight after an audit | 3.4, 3.4, 3.3 | 0.9, 0.9, 0.9 |
| From then to the first lookup | 0.97, 1.03, 1.01 | 0.44, 0.48, 0.48 |
| From its start until the report on documents is final | 12.3, 12.5, 12.4 | 1.3, 1.3, 1.2 |

A recovery that goes on from an audit hashes the whole log again, and then checks every document again. So the time for which writes stop grows with the log.

The peak is `bench serve --lookups 150000 --updates 2000 --duration 20s` on [4 million records](../docs/drill.md#load), with 12 of 40 witnesses killed and no added delay.
Every update was saved, and no lookup failed.

| At the peak, in milliseconds | 0.5.0 | 0.4.0 |
|---|---|---|
| Updates' p50 | 309, 317, 307 | 313, 313, 322 |
| Updates' p99 | 553, 561, 549 | 557, 553, 565 |
| The slowest update | 594, 606, 582 | 606, 860, 827 |
| Lookups' p99 | 29, 68, 23 | 24, 170, 156 |

## Measuring 0.4.0

The current figures of recoveries on one machine are of 0729352. The runs of 1f44df5 and efab55e used a drill whose check for free disk was lowered.

| 600 million changes, Zen 3 | efab55e | 0729352 |
|---|---|---|
| Recovery | 63.7, 62.1, 59.2 s | 57.9, 52.5, 59.4 s |
| Release 0.3.0, in turn with those | 148.5, 140.8, 133.1 s | 130.7, 143.9, 127.8 s |
| Peak memory | 11.5 GiB | 7.8 to 8.2 GiB |
| Hints deleted | 83.5 s | 100.6 s |
| `cadastre audit` | 93.5 s | 68.3, 58.6 s |
| A ruling that reaches back 4% | 11.2 s, and it changed no verdict | 8.0 s |
| `explain key:HEX` | 16.7 s | 1.0 to 2.4 s (1f44df5) |

So the later work saved memory and mended the slow commands, but left the ratio to 0.3.0 at 0.44 on this machine.

The run without hints is slower than before, and each figure is one run. During the later one's batch, cores waited 76 s for the host, against under 2 s
in each pair, and `crypto/ed25519.Verify` ran at 319,000 a second, against 355,000 to 475,000. That may explain it, but the two builds were not run in turn.

At 60 million changes on Zen 3, 7051a11 took 0.52 of 0.3.0's time, 0.70 with hints deleted, 0.69 with false ones, 0.66 on the log that 0.3.0 wrote, and 0.43 as a plain
build. That build could leave scanners idle, which f3190e1 mended. At 20 million its ratios were 0.79 for `short-lived-keys`, 0.78 for
`long-chains` and 0.97 for `second-recovery`, which led to the work on [shapes](shapes.md) and on [the finish](finish.md).

An earlier survey at 20 million changes (3ab7c4b, Zen 3, one run each) found that `every-chunk-damaged` took 32 s and 13 GiB, and had one
wrong verdict. [Stitching](stitching.md) was mended. The other ratios to 0.3.0 were: standard 0.60, `one-holder` 0.68, `one-record` 0.75,
`short-lived-keys` 0.77, `long-chains` 0.89, thin and bunched bad signatures 0.77 and 0.67, `resale` 0.58 and `second-recovery` 0.80.

## Recovery in 0.3.0

"Ratio" is to `crypto/ed25519.Verify` alone on all cores in the same run.

| 600 million changes, Zen 5, 2025a63: every run | Seconds | Ratio | Peak memory |
|---|---|---|---|
| 32 cores | 112.6, 104.5, 100.7 | 12.7, 12.5, 11.8 | 9.4 GiB |
| 32 cores, a plain `go build` without `GOEXPERIMENT=simd` | 176.8 | 6.7 | 9.4 GiB |
| Two cores (`taskset`) while the others were busy, memory not capped; 30% of the reads came from the page cache (70e4faf) | 1,270 | 10.8 | 4.8 GiB |
| After an audit (`--audit-first`): how long writes stop | 4.7 | | 2.7 GiB |

The processor is the limit, at 4.5 to 5.1 µs of core time a change. In the fastest run, 6 s were spent at the end, building
the trie, writing it and loading it into the replicas. Straight after those runs, the best library's batch verifier,
curve25519-voi's, took 18.1 to 18.7 µs a signature with all cores busy. That projects to 339 s or more for the signatures
alone, or three times the whole recovery. Our check took 2.5 µs
(`go test -run - -bench 'Shape/standard|Rival/voi-batch' -cpu 32 ./internal/batch`).

The log takes 94.8 bytes a change, with its seals and hashes. Generated stamps compress better than
real ones would.

| Smaller histories: every run | Seconds | Peak memory |
|---|---|---|
| 6 million, Zen 5, 70e4faf | 3.5, 3.2, 3.2 | 3.4 GiB |
| 60 million, Zen 5, 70e4faf | 10.3, 11.2 | 4.9 GiB |
| 60 million with `--record-factor 10` (4.4 million records), Zen 5, 51b2c17 | 14.9, 14.2 | |
| The same on Zen 3, 959a840. The second run met a 5 s stall that is now fixed. | 16.8, 22.5, 17.1 | |
| The same on Zen 3 with release 0.1.0, in turn with those | 25.2, 25.8, 26.3 | |

On Zen 3, f0f8fe5 takes 5.2 to 5.5 s for 6 million changes, and 24.0 to 26.1 s for 60 million.

| Shaped to be slow: 60 million, Zen 5, 7c2a2fd | Seconds | Against the standard run that followed |
|---|---|---|
| `one-record` | 10.5, 11.3, 13.7 | 1.1, 0.9, 1.1 |
| `long-chains` (1.2 million verdicts; 0fa3026) | 12.0, 15.4, 19.3 | 1.2, 1.2, 1.4 |
| `bad-signatures-thin` | 15.0, 17.0, 15.2 | 1.6, 1.6, 1.5 |
| `short-lived-keys` | 17.2, 19.1, 18.4 | 1.6, 1.9, 2.0 |
| `one-holder` (70e4faf) | 9.6, 9.4 | 0.9 |
| `bad-signatures-bunched` (70e4faf) | 15.5, 16.3 | 1.5 |

`short-lived-keys` is bound by the one core that applies key changes in order, and peaks at 7.4 GiB.

## Data in and out in 0.3.0

On six cores of the Zen 5 machine, which the command shares with its whole cluster (`cadastre-drill up`), while other work ran
(c38693a and 5ee1ed5). Times are seconds. Where there are three, the runs alternated with release 0.2.0's, and gave the same result.

| | LACNIC: 80,457 rows and 467,667 objects | 4 million records (`populate --seed 77`) | The same, with 0.2.0 |
|---|---|---|---|
| `import` of a delegated file and a dump | 2.9 | 20, 3.0 GiB (dry run, b24df54) | |
| Founding it and serving | 5.2 | 42, 5.7 GiB (b24df54) | |
| `export --format delegated` | 3.1 | 10.6, 10.7, 10.0; 4.6 GiB | 17.1, 17.3, 17.2; 6.0 GiB |
| `export --format rpsl` | 2.9, 2.8, 2.8 | 12.5, 14.2, 13.7; 5.2 GiB | 24.8, 25.9, 23.6; 6.0 GiB |
| `export --format jsonl` | | 15.3, 16.7, 19.0; 4.6 GiB | 38.7, 41.9, 34.1; 6.1 GiB |
| `export --since`, 300,000 changes ago, without `--dir` | | 25; 7.6 GiB | 37; 8.7 GiB |
| `export --since --dir`, with nothing new | | 7.2; 1.9 GiB (b24df54) | |
| `record sync` of 45,000 rows | | 4.9, 4.0, 3.2 | 13.3, 12.3, 12.6 |
| `record sync --receipts` of 5,000 rows | | 4.0, 4.2, 4.0 | 7.9, 19.6, 10.8 |
| `backup` from a directory; `backup check` | 0.5; 0.3 | 3.3; 2.4 (b24df54) | |
| `backup` from a URL | | 11.1, 10.9, 14.5 | 16.6, 16.6, 15.6 |
| `holdings` of LACNIC's largest holder, who has 283 | 0.04 | | |
| `lookup inside:RANGE --all`, 45,000 records | | 0.7 (b24df54) | |

These use a registry recovered from `cadastre-drill generate`, and restarted with `up --dir D/run`.

| | Changes | Seconds | With 0.2.0 |
|---|---|---|---|
| `history` of a record: the median of 15 drawn evenly (`--record-factor 10 --seed 9`) | 30 million | 0.12, 0.14, 0.17 | 0.44, 0.53, 0.60 |
| `history --all` of one of those, 593 entries | 30 million | 2.3, 2.2, 2.8 | 12.5, 12.6, 14.1 |
| `history` of a quiet block, straight after a recovery, with no [index](../internal/node/server/logindex/doc.go) yet | 30 million | 20 | |
| `history --limit 50000` of a very busy record (`--attack one-record`) | 20 million | 5.6, 6.4, 5.8; 55 MiB | 8.8, 8.8, 10.1; 284 MiB |
| `history --limit 300000` of its holder | 20 million | 43; 56 MiB | |
| `explain` a change; a holder; a resource, which reads the whole log | 30 million | 0.2; 1.2; 4.5 | |
| `export --format rpsl`, from the mirrors | 30 million | 68; 2.3 GiB | |
| `watch --from 0 --once` (`--seed 5`) | 6 million | 18, 22, 23 | 36, 28, 33 |
| A wiped replica with no seed: until it serves | 6 million | 7.0, 5.5, 6.0 | 5.8, 5.4, 7.3 |
| The same: until its archive is complete | 6 million | 51, 41, 48 | 87, 88, 89 |
| A wiped mirror with no seed: until it holds every entry | 6 million | 31, 32, 32 | 24, 24, 29 |
| The same | 20 million | 94; 0.8 GiB | 63; 1.8 GiB, and growing with the log |

The index takes 2.5 bytes a change, and about two minutes to build for 30 million. With 10,000 lookups a second at one replica, four
callers who ask it for history without pause raise the lookups' p99 from under 4.1 ms to about 9 ms. Lookups from
those callers' own address wait their [turn](../docs/api.md#limits), at a p99 of 250 ms. None of this was run on 600 million changes.

## What the fixes up to 0.7.0 cost

Each release ran three times, in turn, on an otherwise idle machine with 32 AMD EPYC cores. Each recovered the history that its own drill writes.
0.7.0 was at 68b7f6e, at 11d82c3 under the ruling, and at d317735 for the peak. 0.4.0 is caa590d.

```sh
cadastre-drill generate --dir D --changes 100000000
cadastre-drill bench recover --dir D
cadastre-drill bench recover --dir D --audit-first
cadastre-drill generate --dir K --changes 100000000 --attack stolen-keys
cadastre-drill bench recover --dir K
```

| 100 million changes, with no ruling | 0.7.0 | 0.4.0 |
|---|---|---|
| `recover`, cold, in seconds | 11.3, 10.7, 10.5 | 11.2, 10.4, 9.8 |
| From then to the first lookup | 0.66, 0.70, 0.67 | 0.51, 0.47, 0.46 |
| The audit | 12.8, 12.5, 12.5 | 11.8, 11.4, 11.0 |
| `recover` straight after it | 3.3, 3.4, 3.3 | 0.91, 0.94, 0.95 |
| From then to the first lookup | 0.95, 0.87, 0.95 | 0.49, 0.44, 0.45 |
| From its start until the report on documents is final | 12.4, 12.9, 12.9 | 1.3, 1.3, 1.3 |
| Its peak memory, in GiB | 1.9, 1.9, 1.9 | 1.0, 0.9, 1.0 |

A recovery that goes on from an audit hashes the whole log again, and then checks every document again. So the time for which writes stop grows with the log.

| 100 million changes, under a ruling | 0.7.0 | 0.4.0 |
|---|---|---|
| `recover`, cold, in seconds | 15.5, 14.8, 13.8 | 10.5, 10.4, 9.3 |
| From then to the first lookup | 0.70, 0.69, 0.67 | 0.47, 0.44, 0.46 |
| Its peak memory, in GiB | 4.2, 4.2, 4.2 | 4.3, 4.2, 4.3 |
| Read from disk, in GiB | 20.2, 20.2, 20.1 | 10.5, 10.4, 10.4 |

Those times are of the attack's first recovery.

The peak is `bench serve --lookups 150000 --updates 2000 --duration 20s` on [4 million records](../docs/drill.md#load), with 12 of 40 witnesses killed and no added delay.
Every update was saved, and no lookup failed.

| At the peak, in milliseconds | 0.7.0 | 0.4.0 |
|---|---|---|
| Updates' p50 | 315, 332, 305 | 315, 328, 313 |
| Updates' p99 | 561, 602, 553 | 557, 569, 557 |
| The slowest update | 598, 684, 578 | 623, 623, 610 |
| Lookups' p50 | 2.4, 192, 0.9 | 0.9, 1.4, 0.8 |
| Lookups' p99 | 79, 594, 22 | 17, 28, 19 |
| The slowest lookup | 123, 639, 53 | 61, 69, 60 |

Lookups' p99 was higher in each pair, and the second run of 0.7.0 reached only 146,000 lookups a second. The cause is not known. The load took up to a core more, and the replicas no more than before.
The host was busy: over a whole run, with its recoveries, cores waited 34, 147 and 24 s for it, against 29, 70 and 121.

## Releases 0.3.0 to 0.8.0

A table that names no release, and the word "now", mean 0.4.0. "As of 0.3.0" marks a figure that was measured for that release or before it.
Every run that was checked had no wrong verdict and no wrong answer. All machines are virtual, on hosts with other tenants.

| Machine | |
|---|---|
| Zen 5 | 32 AMD EPYC cores with AVX-512, 125 GiB |
| Zen 3 | 32 AMD EPYC cores without AVX-512, 125 GiB, otherwise idle |
| Separate | Zen 5 machines of the size stated, joined by tunnels that use their own cores |

### Recovery

```sh
cadastre-drill generate --dir D --changes 600000000 --rules 2   # 65 GB of disk; 10 minutes and 82 GiB of memory on 32 cores
cadastre-drill bench recover --dir D                            # for 0.3.0, add --cadastre PATH
```

The time runs from starting `cadastre recover` to a verified lookup and a saved update on five new
replicas, which start after it, with an empty page cache and every signature checked. Peak memory is that of `recover`. Ratios are of medians.

The history has 600 million changes, 4 million records and 30,000 holders. Two do not fit the disk, so both releases recovered the same one, under
version 2 of the rules. Its log takes 107.4 bytes a change, with seals, hashes and hints. This size was not run on one Zen 5 machine.

| 600 million changes, Zen 3: every run | Seconds | Against 0.3.0 | Peak memory |
|---|---|---|---|
| Recovery | 57.9, 52.5, 59.4 | 0.44 | 7.8, 8.2, 7.9 GiB |
| Release 0.3.0, in turn with those | 130.7, 143.9, 127.8 | 1 | 9.3 to 9.6 GiB |
| Every node on two cores (`taskset`), with `GOMEMLIMIT=24GiB` and no hard cap | 765 | | 5.7 GiB |
| `--hints deleted` | 100.6 | 0.77 | 7.5 GiB |
| The same on another such machine, in turn with 156.9 s for 0.3.0 | 91.2 | 0.58 | |
| `--hints false` | 101.3 | 0.78 | 7.6 GiB |
| `--mirrors-only` | 70.6 | 0.54 | 8.2 GiB |
| `cadastre audit` | 68.3, 58.6 | | |
| How long writes stop, straight after an audit | 4.4 | | 3.6 GiB |
| The same with an hour of peak traffic since (`--audited-ago 7200000`) | 7.7 | | 8.5 GiB |
| `--try-ruling`: a ruling that reaches back 4% and voids 276 changes; its withdrawal | 8.0; 8.4 | | |

The processor is the limit, at 2.4 to 2.8 µs of core time a change, and 4.9 without hints. The single runs from `--hints deleted` down, but for the one in turn, came 13 to 21 minutes after the
last pair, when the host was busier, so their ratios may be too high.

The last three rows do not hold since 0.5.0: a recovery reads the audited entries again.

The next table is of 1f44df5, a little before the release, from `internal/drill/time-commands.sh`. Those that are not recoveries were checked by their exit status and one expected line,
with the page cache as the command before left it.

| 600 million changes, Zen 3: one run each | Seconds |
|---|---|
| Recovery; the same with `--mirrors-only --distance 50ms` | 66.4; 65.3 |
| `verify --log` of a directory | 51.6 |
| `explain` after an audit: a change; a resource; a holder; three keys | 0.5; 0.9; 1.7; 1.0, 1.8, 2.4 |
| `notices` | 7.9 |
| `export --format delegated --dir`, the first time; then `rpsl`; `jsonl` | 58.0; 5.3; 5.7 |
| `export --since`, without `--dir` | 60.6 |
| `audit --scan` of ten copies | Stopped at 857, with 99.7% of the seals checked |

The Zen 5 runs below had 30 cores (`taskset`), while tests ran on the other two. Other work may have disturbed the runs of `imported`, `resale` and 6 million changes. In this table each release recovers the standard history that its own drill writes.

| 60 million changes, Zen 5: three rounds in turn | Seconds | 0.3.0 | Ratio |
|---|---|---|---|
| The standard history, in 3.1 to 3.3 GiB, where 0.3.0 takes 4.4 to 4.7 | 5.1, 5.3, 5.4 | 11.1, 11.1, 11.5 | 0.47 |
| `--hints deleted` | 6.7, 6.6, 5.8 | | 0.60 |
| `--hints false` | 6.4, 6.7, 5.5 | | 0.58 |
| The log that 0.3.0 wrote | 7.2, 6.2, 5.9 | | 0.56 |
| `--mirrors-only` | 6.5, 5.2, 4.7 | | 0.47 |
| `--mirrors-only --distance 50ms` | 7.6, 7.7, 6.7 | | 0.68 |
| `verify --log` from one mirror, over loopback | 4.8, 5.0, 4.7 | | |
| AVX2 only (`GODEBUG=cpu.avx512f=off`), for both | 7.4, 7.1, 6.8 | 14.2, 14.8, 12.9 | 0.50 |
| A plain `go build` of both | 8.7, 8.9, 7.8 | 18.5, 18.8, 17.5 | 0.47 |

The [first version](baseline.md), f0f8fe5, took 22.9 and 21.9 s on its own history of that size, in turn with runs of 6.8 and 5.9 s.
In those two rounds, `--workers` on the same cores took 9.5 and 9.5 s with 16, 8.4 and 7.9 with 32, and 11.7 and 11.4 with 64.

Both releases recovered the same history of each slow shape, under version 2 of the rules.

| Shape: every run | Changes | Seconds | 0.3.0, in turn | Ratio | Against the standard history | Peak memory |
|---|---|---|---|---|---|---|
| `short-lived-keys` | 60 million | 11.1 | 17.9 | 0.62 | 2.1 | 6.5 GiB |
| `long-chains` | 60 million | 10.5, 10.3, 11.3 | 14.5, 17.4, 17.0 | 0.62 | 2.0 | 4.5 GiB |
| `second-recovery` | 60 million | 9.6 | 14.6 | 0.66 | 1.8 | 3.9 GiB |
| `imported` | 20 million | 3.8 | 7.7 | 0.49 | 1.3 | 3.4 GiB |
| `resale` | 20 million | 4.3 | 12.8 | 0.33 | 1.4 | 3.1 GiB |
| `one-record` | 20 million | 3.2 | 5.3 | 0.60 | 1.1 | 2.3 GiB |
| `one-holder` | 20 million | 2.9, 2.9 | 4.6, 5.3 | 0.58 | 1.0 | 2.4 GiB |
| `bad-signatures-thin` | 20 million | 3.8, 3.7 | 7.2, 6.8 | 0.54 | 1.3 | 2.8 GiB |
| `bad-signatures-bunched` | 20 million | 4.1, 4.1 | 7.1, 7.5 | 0.56 | 1.4 | 2.9 GiB |

The last three shapes had all 32 cores. So had the runs below, but for the first of each cell, which had 30.

| Zen 5: every run | Seconds |
|---|---|
| 20 million changes, in 2.1 to 2.5 GiB | 3.5, 3.0, 2.9, 3.2 |
| `every-chunk-damaged`, in turn with those, in 2.6 to 3.0 GiB | 6.9, 5.4, 5.1, 5.7 |
| 20 million with every node on two cores, in 0.9 GiB; with `--workers 12 --worker-cores 2` | 28.9, 25.3, 25.7; 4.9, 4.5, 4.6 |
| 20 million, `--until-whole`: five new replicas at once; one from URLs alone; a wiped mirror | 20.2; 13.5; 7.1 |
| Lookups' p99 while that replica fills; afterwards | 1.6 ms; 1.0 ms |
| 6 million changes | 2.4, 1.9, 1.9, 2.1 |
| The same with `--document-size 32768` | 2.2, 1.8, 1.6, 1.7 |
| Until the report on those documents is final; to read one copy of them | 4.2, 7.7, 2.9, 5.6; 0.75, 0.76, 0.61, 0.66 |

The next two tables are as of 0.3.0.

| A flood of 30 million unsigned entries | `cadastre recover` | Peak memory | Left on disk |
|---|---|---|---|
| Junk | 66 s | 1.5 GiB | 2.7 GB |
| Contacts, all different | 229 s | 8.8 GiB | 6.0 GB |
| Records, all different | 177 s | 9.6 GiB | 6.4 GB |

Those are single runs of `go test ./internal/e2e/incidents -run Flood -v -flood 30000000 -flood.kind KIND`, on 4 to 8
shared Zen 5 cores. `verify` checked the junk's 1.2 GB of verdicts in 20 s and 33 MiB.
The other two were stopped after the recovery.

| Zen 5, shared with other work | Result | Command |
|---|---|---|
| Bisect a source of 700 million entries, 50 ms to the witnesses (a synthetic tree) | 0.23 s, 31 probes | `go test ./internal/incident/sources -run - -bench Bisect` |
| `audit --follow` raises the alarm after a forgery is cosigned | 0.4 to 0.6 s | `go test ./internal/incident/recovery -run Monitor -v` |
| Verify a certificate with 5,000 verdicts | 81 ms | `go test ./certificate -run - -bench .` |

#### Many machines

Separate 8-core virtual machines. One coordinates and runs the witnesses, and another runs the mirrors. Each worker has every Nth
segment of the standard history, and starts about 5 s before the clock. The page caches are empty. Five of the workers' machines also run the new
replicas, which wait for `--deliver`. `bench recover` timed each run and found no wrong verdict or root; one run, marked, was not compared.

Traffic crosses tunnels that use the machines' cores. A machine carries about 290 MB/s when all send to all, and a pair 120 to 420. Some lose
a core or more to their hosts for minutes, so speeds vary between machines and runs.

| 100 million changes, seconds | Replay | Times as fast, by medians | First saved update | Bytes that workers send for a change |
|---|---|---|---|---|
| 0.3.0, alone | 67.3 | 0.4 | 70.9 | |
| Alone, on three different machines | 25.3, 25.6, 26.3 | 1 | 28.5, 28.6, 29.9 | |
| 1 worker | 27.3, 28.1, 28.1 | 0.9 | 30.1, 30.3, 31.1 | 2.5 to 11 |
| 5 | 7.0, 7.7, 8.1 | 3.3 | 9.8, 10.1, 11.1 | 23 to 25 |
| 16 | 3.5, 3.6, 3.6, 4.4, 4.4 | 7.1 | 5.3, 5.8, 6.3, 7.2, 7.5 | 32 to 34 |
| 32 | 3.1, 3.2, 3.3 | 8.1 | 5.7, 5.9, 6.0 | 44 to 45 |

That history is written with `--rules 2`, so that both releases can recover it. A machine that recovers alone also runs every node, and starts the replicas afterwards.

| One of 16 workers fails; each segment is on two | Replay | First saved update |
|---|---|---|
| No fault | 3.2, 3.7 | 5.4, 5.7 |
| Killed after 2.5 s; after 3.3 s | 4.0; 5.0 | 6.1; 7.0 |
| Frozen after 1.3 s; after 2.5 s | 5.6; 6.2 | 7.6; 11.2 |
| At a tenth of its speed from the start; after 2 s | 7.3; 5.7 | 9.8; 8.2 |

| 600 million changes, 32 workers, seconds from the start | Replayed | First saved update | Bytes that workers send for a change |
|---|---|---|---|
| A copy is spread over their disks | 14.9, 15.8, 16.3, 16.7, 17.6 | 18.8, 19.2, 19.8, 20.0, 21.7 | 46 to 48 |
| Each segment is on two. After 6 s, one worker is cut off and another loses power. | 18.9 | 22.4 | 53 |
| The coordinator loses power after 8 s, and the command is run again 2 s later | 24.8 | 28.2 | |
| 29 workers are empty, and three hold a third each | 78.9, 86.0, 92.3 | 83.1, 90.9, 97.0 (not compared) | 152 to 171 |

Four runs of the first row were on a build that differs by a few small fixes. Copying the log once from those three machines to the 29, with `curl`, took 73 s.
While they send, one or two of the three are taken for cut off, and lose their own share of the work.
The coordinator receives about 3 bytes a change. [The journal](shuffle.md) says where the time goes.

| Only three mirrors are left, each on its own machine; 100 million changes, no workers | First saved update | Copying the log once |
|---|---|---|
| They are 2 ms away | 39.6 s | 42.6 s |
| They are 50 ms away | 49.1, 52.5 s | 43.0 s |

The same machine took 28.5 s from a copy on its own disk. These runs are of a somewhat earlier build.

### Serving

```sh
cadastre-drill populate --out large
cadastre-drill up --dir D --import large
cadastre-drill bench serve --dir D --lookups 150000 --updates 2000
```

The registry has 4 million records. Each request is one lookup, whose proof of about 1.95 KB is verified.
The load is open-loop and pipelined. Unless a row says otherwise, a second process sends 2,000
updates a second, starting 2 s earlier. Latencies are p50 / p99 / p99.9 in milliseconds. No lookup failed.

#### One replica

The replica also leads, on 8 cores of the Zen 3 machine, over loopback. The load has 22 others. Each release ran three times, in turn, under its own
load. The host was busy: cores waited for it 2 to 9% of the time, which sets the tails. On a quiet one, 0.3.0 had a p99 of 8 to 11 ms at 300,000.

| Lookups a second offered | | Now | 0.3.0 |
|---|---|---|---|
| 300,000 for 8 s | Thousands carried | 300, 300, 300 | 300, 264, 300 |
| | p50; p99 | 0.8, 0.8, 0.9; 190, 63, 36 | 1.6, 1,040, 0.7; 67, 1,458, 14 |
| | The replica's cores | 5.6, 5.6, 5.6 | 5.2, 4.2, 5.5 |
| 200,000 with `--no-pipelining`, for 8 s | Thousands carried | 194, 200, 199 | 182, 196, 200 |
| | p50; p99 | 23, 2.1, 11; 238, 31, 74 | 228, 205, 4.9; 803, 442, 104 |
| | The replica's cores | 7.2, 7.3, 7.6 | 7.8, 7.4, 7.3 |
| 700,000 for 3 s | Thousands carried | 338, 403, 410 | 429, 357, 374 |
| 400,000 with `--no-pipelining`, for 3 s | Thousands carried | 175, 224, 194 | 208, 162, 176 |

So 200,000 without pipelining is about all that 8 cores carry. The next table is as of 0.3.0.

| Clients that check nothing: 128 callers, no writes | Kept connections | A connection each | Size |
|---|---|---|---|
| Native, with `net/http` | 111,000/s | 35,000/s | 1.4 KB |
| `format=json` | 80,000/s | 34,000/s | 2.6 KB |
| RDAP | 89,000/s | 35,000/s | 9.6 KB |
| WHOIS | 166,000/s | 53,000/s | 8.1 KB |

#### Five replicas

The peak is `bench serve --lookups 150000 --updates 2000 --duration 20s` on 4 million records.
The first table is of 0.8.0, in turn with 0.7.0 on a machine with 32 AMD EPYC cores, which holds every node and the load. Every update was saved, and no lookup failed.

| The peak for 20 s, with 12 of 40 witnesses killed and no delays: three runs, in milliseconds | 0.8.0 | 0.7.0 |
|---|---|---|
| Updates' p50 | 175, 172, 167 | 328, 342, 328 |
| Updates' p99 | 315, 291, 297 | 578, 1,188, 774 |
| Lookups' p50 | 3.8, 2.9, 1.6 | 105, 354, 32 |
| Lookups' p99 | 406, 211, 249 | 377, 582, 241 |
| The load's cores | 11.5, 11.5, 12.0 | 13.2, 13.0, 13.0 |

The peak nearly fills that machine, and its host withheld up to 6% of the cores, so the lookups' times are mostly a backlog in their one client. Each run began just after a restart.
On a quieter host 0.7.0 had a p50 of 1.2 and a p99 of 88 to 129, and 0.8.0 was not measured there as it now is. See [the other runs](round.md#lookups-at-that-pace).
With 1,000 witnesses as processes on the 32 cores, of which 150 were killed, 150 frozen and 75 signing badly, 2,000 updates a second had a p99 of 1.14, 0.82 and 1.20 s. No distance was added.

The rest of this section is as of 0.3.0, with mirrors 50 ms away, and on that machine relays for the delays.

| Load | Lookups | Updates |
|---|---|---|
| 150,000 lookups/s for 60 s, the leader killed once: two runs | 0.3 / 4.9, 5.2 / 21, 12 | 518 / 1,073, 979 / 1,343, 1,335; the slowest 1,434 |
| A third run, on a host whose cores waited 9% of the time | p99 1,229 | p99 1,139; the slowest 1,466 |
| 150,000, with a different 12 witnesses frozen every 2 s | 0.2 / 4.0 / 15 | 573 / 1,262 / 1,368 |
| 50,000 lookups/s, 10,000 updates/s | 0.3 / 22 / 109 | 786 / 1,147 / 1,286; all saved |
| 50,000 lookups/s, 60,000 updates/s in requests of 100 | 0.3 / 38 / 96 | 27,000/s saved; the rest refused in 127 ms (p99 606) |

A replica peaks at 2.2 to 2.7 GiB, and at 3.05 under that overload. After a `kill -9` it serves in 1.8 to 2.6 s,
on 8 cores with an empty page cache.

Next, each replica has a separate 4-core machine, and five 8-core machines send the lookups. Latency is
that of the worst of those five. At the peak, a replica takes 1.1 to 1.5 cores and the rest of its machine, tunnel included, 1.2 to 1.4.

| Load | Lookups | Updates |
|---|---|---|
| 5,000 lookups/s and no updates, which shows the tunnels' own delay | 3.7 / 10 / 19 | |
| 150,000 lookups/s for 20 s, two runs | 7.7, 7.0 / 27, 26 / 54, 44 | 569 / 872, 868 / 922 |
| The same for 60 s, the leader killed once. It served again 9.5 s after a cold start. | 6.0 / 24 / 44 | 590 / 1,253 / 1,532; the slowest 1,614 |
| 300,000 lookups/s offered, on 1.4 to 1.7 cores a replica | 288,000 carried, 3.4 s behind | 561 / 877 / 905 |

| Replicas held to one core each, no writes; 90,000 lookups/s offered to each | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Carried on those separate machines | 75,000 | 140,000 | 213,000 | 238,000 | 286,000 |
| Carried on the Zen 3 machine, beside the load | 90,000 | 163,000 | 214,000 | 268,000 | 301,000 |

A rate of 600,000 has been run once, on separate 8-core machines with faster tunnels.
It was carried at 7.0 / 63 / 84, and the peak there at 2.8 / 12.5 / 32.

| Beside other systems, in the same run, without relays | Reads a second: the most | Writes at 2,000/s, p50 / p99 |
|---|---|---|
| Cadastre, five replicas; for writes, 12 of 40 witnesses paused | 349,000, with proofs; the load was the limit | 311 / 569 |
| etcd 3.7.4, five members on the same cores, 4 million keys | 95,000 linearizable, 121,000 serializable, without proofs | |
| Tessera v1.0.4, one node, 12 of 40 litewitnesses paused | | 365 / 672 at the same 500 ms between checkpoints; 163 / 276 at 100 ms |

#### Distant and limping replicas

On one 32-core machine, with five replicas and a small registry. The restarts are `cadastre-drill faults --only distant-restart --duration 0s --witnesses 8`, three at
a time. The other rows have 40 witnesses and `bench serve --even --updates 100 --lookups 1000 --duration 9s`, in three runs. Every update of those was saved.

| Fault | Result |
|---|---|
| All replicas restart, with round trips of 250 ms between them and to mirrors: until a new change is saved | 4.9 to 6.1 s in nine runs; the median 5.0 |
| A follower is frozen for 5 s: the slowest update; the slowest lookup | 0.81 s; 83 ms |
| The leader is frozen for 5 s | 0.84 s; 82 ms |
| Each `fsync` of the leader takes 450 ms, for 6 s: the slowest update | 1.2 to 1.4 s |

Next, each replica has a separate machine, and the mirrors, the 40 witnesses and the load have one each. The load is the same, for 14 s, and the fault
lasts 8 s. Every update was saved, and no lookup failed. Traffic crosses tunnels that use the machines' cores, and speeds vary between machines and runs.

| Fault | A replica's cores | The slowest update | The slowest lookup |
|---|---|---|---|
| None | 2 | 0.58 s | 44 ms |
| A follower is frozen, two runs | 8 | 0.81, 0.84 s | 98, 96 ms |
| The leader is frozen | 8 | 0.92 s | 86 ms |
| A follower is cut off from everyone | 2 | 0.83 s | 87 ms |
| A follower is cut off from the other replicas | 2 | 1.04 s | 87 ms |
| The leader's disk does 20 operations a second | 2 | 1.26 s | 86 ms |

The last table is of a slower build, from before [late updates went to a second replica and starts were shortened](leading.md#late-updates).
Its replicas had 2 cores, and the restarts had 10 lookups a second. Each cell is one run unless it gives a range.

| Fault | 0.3.0 | That build |
|---|---|---|
| Power cut at all replicas, which add 125 ms to what they send, and mirrors 100 ms: until a new change is saved | 9 s, and in an earlier run none in 150 s | 6.9 s |
| The same with 200 ms at both | none in 45 s | 11.3 s |
| The leader is cut from the witnesses for 9 s of 14: updates' p99, slowest | 5.5 s, 5.6 s, and 309 refused | 1.2 s, 1.3 s |
| 15 witnesses are frozen, at 400 updates and 5,000 lookups a second, three runs in turn: updates' p99 | 557 to 573 ms | 561 to 573 ms |

#### Measuring from several machines

Found the registry as in [founding.md](../docs/founding.md), with [a drill's certificate](#a-drills-certificate), importing the file from `populate`. One machine
sends the updates. Run that alone once, to give the holders their keys. Then start all together:

```sh
# on one machine
cadastre-drill bench serve --trust trust --updates 2000 --start 2027-01-05T12:00:00Z \
    --trustee-key t1.key --trustee-key t2.key --trustee-key t3.key
# on each of the others
cadastre-drill bench serve --trust trust --lookups 100000 --start 2027-01-05T12:00:00Z
```

Add up the rates, and take the worst machine's percentiles. Leave time before `--start` for every
machine to read the registry.

#### A drill's certificate

```sh
cadastre-drill certs tls node0 node1 node2     # names or IP addresses
export SSL_CERT_FILE=$PWD/tls/cert.pem         # on every machine
```

Copy `tls` to each machine, and give its nodes `--tls-cert tls/cert.pem --tls-key tls/key.pem`.
All machines share the key, so use it only for a drill.

#### Measuring clients that check nothing

This gives one replica's rates for native, JSON, RDAP and WHOIS answers, on kept connections and on new ones.

```sh
go test ./internal/e2e/reading -run - -bench . -connections 128 -cluster D -within 1.0.0.0-3.255.255.255
```

RDAP and WHOIS can pass the [rate](../docs/api.md#limits) allowed to one address. Raise it with `--limit rate=N` on the replica.

#### Measuring other systems

`interop/peers` puts Tessera and etcd under the same schedule and accounting:

```sh
cd interop
go build -o ../bin/ ./peers filippo.io/torchwood/cmd/litewitness filippo.io/torchwood/cmd/witnessctl
../bin/peers -rate 2000 tessera ../bin      # 25 of 40 litewitnesses, 12 of them paused
../bin/peers fill URL... && ../bin/peers -rate 50000 etcd URL...
```

### Witnesses

Both tables are as of 0.3.0. With every node on 8 cores of the Zen 3 machine, a small registry and 2,000 updates a second, one run each:

| Witnesses | Updates, p50 / p99 | With 30% off and 7.5% signing badly | Leader's cores | Checkpoint | Restart of all | Recovery |
|---|---|---|---|---|---|---|
| 40 | 330 / 582 | 332 / 598 | 0.9 | 3.5 kB | 0.5 s | 1.2 s |
| 200 | 369 / 635 | 358 / 631 | 1.0 | 15.6 kB | 4.6 s | 2.1 s |
| 1,000, quorum 625 | 602 / 1,180 | 549 / 877 | 1.5 | 76 kB | 104 s | 10.4 s |

One run had 1,000 separate machines: five replicas on 6 cores each, one machine for the mirrors, one for the load,
and 993 with one core for the 1,000 witnesses. The registry had 100,000 records, and took 2,000 updates and 2,000 lookups a
second. After the first row, each witness answers 20 to 250 ms late; the mirrors have no delay. No timed update was refused or left unknown.

| Step, in order | Result | Leader's cores |
|---|---|---|
| All honest, for 8 s | Updates 463 / 786 / 856 | 2.1 |
| 150 killed, 150 frozen and 75 signing badly, which leaves exactly the quorum; for 30 s | Updates 676 / 1,188 / 1,286; the slowest 1,319 | 2.3 |
| A recovery of 80,004 changes, with those 375 still out | 6.6 s; one new replica serves at 8.0 s, with updates at 618 / 819 / 840 | 2.2 |
| Every witness killed and started again at once, all honest | Writes go on after 14.7 s. 954 sign after 24 s, and 990 after 60 s. Updates are then 565 / 819 / 844. | 1.7 |

The checkpoint was 72 kB, and a new client's first verified lookup took 82 to 147 ms, from starting the program. The
certificate was 447 kB, and verified in 0.2 s. The leader peaked at 439 MiB. The 300 that were taken down include 41 whose
tunnels were failing, and the last ten to return were on failing tunnels too. A restart of all costs at least 625,000 calls,
since each witness asks a quorum.

A client checks a checkpoint once: in 1.9 ms with 40 witnesses, 8.4 with 200 and 41 with 1,000
(`go test ./trust -run - -bench Verify -cpu 1`, Zen 3).

After each of six years at one checkpoint a second, a witness's disk holds 2.7, 3.7, 4.7, 5.7, 6.7 and
7.75 MiB (`go test ./internal/witness -run Years -years 6 -v`, without signatures or fsync). Release 0.3.0 gives the same. Started on that
history and idle, its process takes 24.3 to 25.8 MiB, of which 20 are the program's shared pages. In turn with those three runs,
0.3.0 took 23.4 to 23.8, of which 18 were shared. From that history a rewrite is
dated to 1 s within an hour, 1 minute within two days, 10 minutes within 60 days, and an hour after that.

### Data in and out

As of 0.3.0. On six cores of the Zen 5 machine, which the command shares with its whole cluster (`cadastre-drill up`), while other work ran.
Times are seconds.

| | LACNIC: 80,457 rows and 467,667 objects | 4 million records (`populate --seed 77`) |
|---|---|---|
| `import` of a delegated file and a dump | 2.9 | 20, 3.0 GiB (dry run) |
| Founding it and serving | 5.2 | 42, 5.7 GiB |
| `init` from a manifest, now. It needs a temporary file as large as the state. | | 34; 2.3 GiB |
| `export --format rpsl`, now | | 17; 2.4 GiB |
| `export --format delegated` | 3.1 | 10.6, 10.7, 10.0; 4.6 GiB |
| `export --format rpsl` | 2.9, 2.8, 2.8 | 12.5, 14.2, 13.7; 5.2 GiB |
| `export --format jsonl` | | 15.3, 16.7, 19.0; 4.6 GiB |
| `export --since`, 300,000 changes ago, without `--dir` | | 25; 7.6 GiB |
| `export --since --dir`, with nothing new | | 7.2; 1.9 GiB |
| `record sync` of 45,000 rows | | 4.9, 4.0, 3.2 |
| `record sync --receipts` of 5,000 rows | | 4.0, 4.2, 4.0 |
| `holdings` of LACNIC's largest holder, who has 283 | 0.04 | |
| `lookup inside:RANGE --all`, 45,000 records | | 0.7 |

These use a registry recovered from `cadastre-drill generate`, and restarted with `up --dir D/run`.

| | Changes | Seconds |
|---|---|---|
| `history` of a record: the median of 15 drawn evenly (`--record-factor 10 --seed 9`) | 30 million | 0.12, 0.14, 0.17 |
| `history --all` of one of those, 593 entries | 30 million | 2.3, 2.2, 2.8 |
| `history` of a quiet block, straight after a recovery, with no index yet | 30 million | 20 |
| `history --limit 50000` of a very busy record (`--attack one-record`) | 20 million | 5.6, 6.4, 5.8; 55 MiB |
| `history --limit 300000` of its holder | 20 million | 43; 56 MiB |

The index takes 2.5 bytes a change. With 10,000 lookups a second at one replica, four
callers who ask it for history without pause raise the lookups' p99 from under 4.1 ms to about 9 ms. Lookups from
those callers' own address wait their turn, at a p99 of 250 ms. None of this was run on 600 million changes.

### A signature's cost

| Processor | µs a signature: with hints | Without | With hints, 0.3% bad | Hashes of entries and changes |
|---|---|---|---|---|
| x86-64 with AVX-512 | 0.5 | 1.2 | 1.7 | 16 at a time |
| x86-64 with AVX2 and FMA | 1.1 | 2.3 | 3.6 | 2 at a time, if it has the SHA instructions |
| Any other, or a plain build | 1.7 | 4.3 | 6.8 | one at a time |

These are medians of processor time on one busy Zen 5 core, for 16 batches of 56,000 signatures by 20,000 keys.
`go test -run - -bench Span -cpu 1 ./internal/batch` times a similar load.
`GODEBUG=cpu.avx512f=off` or `GODEBUG=cpu.avx512f=off,cpu.avx2=off` selects the second or third row.

## Writes in 0.10.0

`internal/drill/time-failover.sh` leaves 15 of 40 witnesses down, slow or lying, with the rest 250 ms away and the mirrors 100 ms. It sends updates
to a small registry, and strikes at a random moment of a round. These are three runs of d7102fac at 2,000 a second, in turn with 0.9.0.

| The slowest update of each run, in seconds | 0.10.0 | 0.9.0 |
|---|---|---|
| No fault | 1.04, 1.04, 1.04 | 1.32, 1.34, 1.33 |
| The leader is killed | 1.27, 1.17, 1.34 | 1.54, 1.53, 1.62 |
| The leader is frozen | 1.39, 1.25, 1.31 | 2.21, 2.06, 2.06 |
| It is frozen for 3 s with a second replica and a mirror | 1.34, 1.37, 1.35 | 2.02, 2.28, 1.77 |
| Those and 13 of the 15 witnesses lose their power, and start again | 1.41, 1.74, 1.33 | 1.94, 2.13, 1.86 |

[Later runs](failover.md#rounds-that-overlap) took up to 1.93 s on hosts that withheld up to 4% of the cores. On starved machines, one took 2.43 s and one 2.56.

Next, all nodes share 10 cores and a million records, and each request is one update. These are three runs of d3e7ef06. The rest were refused, and none was unknown. See [the other runs](overload.md).

| `bench serve --updates` | 14,000 | 18,000 | 36,000 |
|---|---|---|---|
| Thousands saved a second | 13.3, 12.9, 13.0 | 16.3, 14.9, 16.0 | 15.6, 14.1, 16.1 |

For 0.11.0's runs of `time-failover.sh`, the drill of 0.7.0 founded that release's cluster, and the new drill drove it. Those runs last 7 to 9 s, so they are mostly of 0.7.0's first rounds, which are not paced.
The scenes of `time-writes.sh` followed each other on one cluster for each release, so the overload came after 1.3 million changes.

## Last measured on 0.10.0

`audit --scan` of 20 million changes took 8.0, 8.3 and 7.9 s at 7be2c89b, without AVX-512, in turn with 23.8, 23.2 and 23.4 s for 0.7.0.

| Seconds, in turn | 0.10.0 | 0.7.0 |
|---|---|---|
| 60 million changes, `--workers 12 --worker-cores 2` | 12.1, 7.6, 7.3 | 15.0, 7.6, 8.4 |
| With `--ruling-reach 90` | 18.3, 11.4, 12.1 | |
| Those two on two cores alone | 81.7; 85.0 | |
| 600 million on 32 [separate machines](coordinator.md#repeating-the-run-on-separate-machines) of 8 cores | 19.3, 19.9, 20.8 | 25.4, 25.2, 24.7 |
| With one of them killed | 22.9 | 25.7 |

The host stalled in the first round of [60 million](workers-under-a-ruling.md#result). The [separate machines](coordinator.md) differ in speed, and their tunnels use their cores.

| Peak GiB of 0.10.0 on 8 cores, with records from `populate` | 1 million | 4 million | 8 million |
|---|---|---|---|
| An idle replica | 0.7 | 2.1 | 4.1 |
| `import`; `init` | 0.4; 0.4 | 1.3; 0.5 | 1.5; 0.7 |
| `export` | 0.8 | 1.8 | 2.7 |

## Serving and watching, 0.11.0 against 0.7.0

These are three runs of a9099a78, in turn with 0.7.0. `internal/drill/time-writes.sh D "peak disk overload" OLD NEW` has 4 million records, and 12 of 40 witnesses down.

| | 0.11.0 | 0.7.0 |
|---|---|---|
| The peak: updates' p50; p99, in ms | 156, 162, 158; 266, 272, 266 | 336, 330, 317; 618, 1,008, 569 |
| A replica's disk writes, in bytes a change | 636, 668, 712 | 7,388, 4,803, 5,201 |
| Single updates on 10 cores: thousands saved a second, of 18 | 12.8, 14.8, 14.9 | 10.4, 9.2, 9.3 |
| Of 36 | 12.9, 13.5, 15.0 | 7.4, 7.0, 7.0 |
| Thousands unknown, in both | None | 107, 98, 128 |

`UPDATES=2000 internal/drill/time-failover.sh D 1` has a small registry, and 15 witnesses down, slow or lying. The rest are 250 ms away, and the mirrors 100.

| The slowest update, in seconds | 0.11.0 | 0.7.0 |
|---|---|---|
| No fault | 1.08, 1.04, 1.06 | 0.57, 0.57, 0.57 |
| The leader is killed | 1.34, 1.18, 1.29 | 0.99, 0.95, 1.67 |
| It is frozen | 1.48, 1.33, 1.49 | 2.00, 1.66, 1.88 |
| Its [site](../docs/drill.md#load) is frozen for 3 s | 1.33, 1.50, 1.29 | 1.39, 1.48, 1.43 |
| That loses its power, and returns | 1.32, 1.48, 1.40 | 2.31, 1.97, 2.21 |

`internal/drill/time-reads.sh` describes each mode. These are three runs of c301d2fb in turn, with a million records, or 4 million for `cache`.

| Mode | 0.11.0 | 0.7.0 |
|---|---|---|
| `lookups`: thousands a second, 8 cores | 479, 486, 464 | 295, 276, 309 |
| The replica's µs at 200,000 | 21.0, 21.2, 21.1 | 22.3, 18.5, 22.8 |
| The client's µs, [five replicas](client.md#bursts) | 39, 34, 39 | 48, 60, 49 |
| `cache`: nginx's [hits](caching.md) at 5,000, % | 24.2, 24.2, 24.3 | 15.0, 15.1, 14.9 |
| `lagging` at 77188069: MB received | 63, 63, 63 | 271, 269, 269 |

Across both its recoveries, `watch --once` reads this much more than with nothing to read, by the process's `rchar`.

| Member | 0.11.0 | 0.7.0 |
|---|---|---|
| Unaffected | 46 kB | 209 to 221 MB |
| The victim, with 5,348 verdicts | 13.5 MB | 253 MB |

## Keeping the load out of the figures

To keep the load itself out of the figures:

- Send the updates from a second process. One process that does both delays its lookups whenever receipts arrive.
- Give the load three times the replicas' cores, since verifying a proof costs more than making one. If `cores.load` passes three quarters of those, the tail is the load's own.
- Put `$TMPDIR` on a quick disk. A client syncs each new checkpoint there before it uses an answer.
- Expect a slow first second. Connections are opened after the clock starts.

## Last measured on 0.11.0

These left the figures page when it came to hold only the present release.

### The whole incident

```sh
cadastre-drill generate --dir D --changes 200000000 --records 20000000 --holders 120000 --attack stolen-keys
cadastre-drill bench incident --dir D --link-copies --homes A,B,C,E --trustee-machine 4:12:2GB
```

This [includes](../docs/drill.md#bench-incident) every download and three trustees' checks. One copy of the log, L, is 25.9 GB, which takes the slowest cold trustee 34.6 minutes. None of the 5,476 verdicts was wrong.

| | Cold |
|---|---|
| To the first update | 40.3 min |
| Writes stopped | 7.7 s |
| Pulled: operator; each trustee | 1.01 L; 1.01 to 1.06 L |
| Of that, after the fence | 4.1 MB; 1.7 MB |
| Peak memory: operator; trustee | 16.4 GiB; 10.8 GiB |
| Peak disk: operator; trustee | 41 GB; 14 GB |

An unaffected member's `watch` pulled 0.2 MB, and the new replica peaked at 9.3 GiB.

That is one run, of 64d25a07. The operator and two trustees kept their files in memory, so slower disks will add time. No entry was added while the parties waited.
The operator now also [downloads the documents](fewer-shortcuts.md#the-price), 295 MB here, in each audit and once writes have resumed.
The [journal](incident-benchmark.md#at-full-size) has the failed runs, and earlier releases at a twentieth of the size.

### Recovery against 0.7.0

Both releases ran in turn without AVX-512, on one history. The first table is from an [overloaded host](cache-misses.md#outcome).

```sh
cadastre-drill generate --dir D --changes 100000000 --rules 4
cadastre-drill bench recover --dir D
```

| 100 million changes, cold, to the first update | Seconds | Peak memory, in GiB |
|---|---|---|
| 0.7.0 | 16.6, 19.1, 21.3, 12.6, 13.9 | 4.0 to 4.2 |
| 0.11.0 at 266c03d3 | 17.3, 12.8, 18.0, 12.3, 10.7 | 3.7 to 4.0 |

| d055112e, on its own history | Seconds | Peak GiB |
|---|---|---|
| No ruling | 10.9, 10.0, 10.7 | 3.7 to 3.9 |
| `--ruling-reach 4` | 13.5, 12.3, 12.8 | 4.3 to 4.5 |
| `--ruling-reach 90` | 14.3, 14.0, 13.5 | 5.4 to 5.5 |
| The step of `--try-ruling --ruling-reach 4` alone | 2.5, 2.7, 2.7 | |

[These runs](../docs/drill.md#bench-recover) check every signature, read local disks, and leave out the trustees' own checks. The next history adds `--records 5000000 --holders 30000`, and ran under `taskset`.

| 50 million changes on 8 cores | Seconds | Peak GiB |
|---|---|---|
| 0.7.0 | 40.5, 44.0, 43.2 | 8.8 |
| 0.11.0 at c1afb530 | 31.5, 27.0, 28.8 | 3.37, 3.46, 3.41 |

Under a ruling, `recover` audits before it fences, so writes stopped for 1.3 to 1.6 s. With no room for the [own copy](../docs/audit.md#the-directorys-own-copy) it was 3.3 s, which grows with the log.

### Five replicas

These are three runs of a9099a78. `internal/drill/time-writes.sh D "peak disk overload" OLD NEW` has 4 million records, and 12 of 40 witnesses down.

| | |
|---|---|
| The peak, at c46f966f: updates' p50; p99, in ms | 144, 151, 154; 245, 281, 266 |
| 0.14.0, in turn with those | 195, 167, 151; 602, 295, 259 |
| A replica's disk writes, in bytes a change | 636, 668, 712 |
| Single updates on 10 cores: thousands saved a second, of 18 | 12.8, 14.8, 14.9, none unknown |
| Of 36 | 12.9, 13.5, 15.0, none unknown |

### Reads

`internal/drill/time-reads.sh` describes each mode. These are three runs of c301d2fb, with a million records, or 4 million for `cache`.

| Mode | Result |
|---|---|
| `lookups`: thousands a second, 8 cores | 479, 486, 464 |
| The replica's µs at 200,000 | 21.0, 21.2, 21.1 |
| The client's µs, [five replicas](client.md#bursts) | 39, 34, 39 |
| `cache`: nginx's [hits](caching.md) at 5,000, % | 24.2, 24.2, 24.3 |
| `lagging` at 77188069: MB received | 63, 63, 63 |

| `followers` at 72f8cfba, ms | None | 20 apart | 20 on the cluster's cores and disk |
|---|---|---|---|
| Updates' p99 | 252, 252, 253 | 258, 258, 262 | 459, 481, 762 |
| Lag, p99 | | 174, 141, 118 | 194, 152, 120 |

### A replica's state

A generated record [takes](state-trie.md#smaller-packs) 434 bytes of memory.

## From 0.15.0 to 0.17.0

These left the figures page with 0.18.0, whose [own runs](figures-0.18.md) replace them.

### A prepared incident in 0.17.0

```sh
cadastre-drill generate --dir D --changes 40000000 --records 2000000 --holders 12000 --attack stolen-keys --rules 7
cadastre-drill bench incident --dir D --link-copies --prepared --watch-limit 1s --cadastre PROGRAM
```

All parties have audited up to 100,000 changes before the end. 0.14.0 ran with `--by-files`. The first run of each program was checked for wrong verdicts.

| Seconds, in turn | To the first update | Writes stopped |
|---|---|---|
| 0.14.0 | 85.9, 84.8, 86.5 | 7.9, 7.7, 7.8 |
| Shortly before 0.17.0 | 35.2, 35.3, 34.6 | 7.5, 7.2, 7.2 |

### Replacing a witness in 0.17.0

An [upkeep](../docs/recovery.md#upkeep) ran on the registry of `cadastre-drill up`, on loopback and 8 cores, with three trustees who answer at once. One client wrote throughout, and the figure is the longest gap between its saved writes.

| Seconds, in turn | Writes stopped |
|---|---|
| 0.16.0, with files that a script signs in place | 0.80, 0.95, 0.92 |
| `--wait` and `trustee attend` | 1.08, 1.09, 1.12 |
| The same, with one mirror frozen | 1.12, 1.25, 1.23 |

### A cold recovery in 0.17.0

`cadastre-drill bench recover --dir H --cadastre PROGRAM` ran on one history of 60 million changes under version 7 of the rules. Both programs peak at about 4 GiB.

| Seconds, in turn | First update | Writes stopped | `recover` exits |
|---|---|---|---|
| 0.14.0 | 8.8, 8.2, 8.0 | 1.1, 1.1, 1.1 | 47, 41, 39 |
| 733aeb72 | 8.9, 8.2, 7.9 | 1.3, 1.1, 1.1 | 12.6, 11.9, 11.1 |
| 0.14.0, on another host | 9.5, 9.3, 9.3 | | |
| Shortly before 0.17.0, in turn with that | 9.1, 9.2, 8.6 | | |

### Notices in 0.17.0

`notices` ran on 8 cores, after each program's own `bench recover` of `generate --changes 10000000 --records 1000000 --holders 6000 --attack stolen-keys --rules 7`. Both write 32 notices, and 0.14.0 also 80 drafts.

| Seconds, in turn by twos | |
|---|---|
| 0.14.0 | 5.7, 6.6; 5.7, 6.1; 6.4, 6.4 |
| Shortly before 0.17.0 | 1.5, 1.5; 1.7, 1.7; 1.6, 1.6 |

### Imports in 0.16.0

Both commands ran on 8 cores, with `--publish address`, on the files of a registry with a million records.

| Seconds, in turn | `import` | `reconcile`, with nothing to do |
|---|---|---|
| 0.14.0 | 14.7, 13.7, 15.0 | 22.0, 21.9 |
| 0.16.0 | 3.9, 4.2 | 6.8, 7.5 |

### Serving up to 0.17.0

`internal/drill/time-writes.sh D peak OLD NEW` puts the peak load on five replicas with 4 million records, while 12 of 40 witnesses are down.

| Updates, in ms, in turn | p50 | p99 |
|---|---|---|
| 0.14.0 | 195, 167, 151 | 602, 295, 259 |
| c46f966f | 144, 151, 154 | 245, 281, 266 |

#### A thousand witnesses in 0.17.0

`internal/drill/time-writes.sh D "witnesses starved" OLD NEW` sends 2,000 updates a second among 1,000 witnesses, of which 375 are killed, frozen or lying. All share one machine, with the other build's idle cluster.

| In turn | p99 on 32 cores, s | The replicas' cores | p99 on 8 cores, s | Saved there, a second |
|---|---|---|---|---|
| 0.14.0 | 2.33, 2.16, 2.20 | 10.3, 10.2, 11.0 | 10, 10, 4.5 | 2, 434, 1,564 |
| 0.17.0 | 1.53, 1.97, 1.52 | 8.3, 9.1, 9.0 | 5.7, 3.6, 3.2 | 1,372, 1,611, 1,868 |

#### The loss of a site at 85fdc045

```sh
SLOW=1 recorder/run -witnesses 40 -far 250ms -far-mirrors 100ms -apart 20ms -followers 0 -setters 0 \
    -updates 100 -reads 20 -whose leader -how H -faults site,site,site
```

This loses the leader, a mirror and 8 witnesses, nine times for each `H`, at 85fdc045.

| The slowest saved edit, in seconds | Median | Worst |
|---|---|---|
| `hold`: the site's packets are held | 1.71 | 1.88 |
| `freeze` | 1.54 | 1.74 |
| `break`: its connections are reset | 1.39 | 1.98 |
| `kill` | 1.48 | 1.90 |

### Watching in 0.16.0

Each is the bytes of one `watch --once` of 0.16.0 after `bench incident --board`, on `generate --attack board --changes 6000000 --records 400000 --holders 30000`. With `--whole-log` each pulled over 1,300 MB, and printed the same.

| Holder | Its entries | `--from 0` | A first watch |
|---|---|---|---|
| A bystander | 40 | 1.8 MB | 1.6 MB |
| A busy member | 2,685 | 5.3 MB | 4.4 MB |
| The victim | 5,911 | 13.0 MB | 12.0 MB |

#### Many members in 0.17.0

```sh
cadastre-drill bench incident --dir D --board --sittings 1 --link-copies --members 1000 \
    --operator-link 100000@0ms --trustee-links 100000@0ms --sitting-link 100000@0ms --trustee-machine 6:12:100MB
```

This is one run of 4fa8e99a, on the board's 60 million changes, in memory. The members start at once, against one new replica and two mirrors. Each has 15 Mbit/s, and all share 24 cores. The bytes include the tail.

| | |
|---|---|
| Half had finished; 99%; 998 | 200 s; 281 s; 403 s |
| Unfinished after 8 minutes, with their links nearly full | 2, with 4.8 and 10.8 million changes |
| The median list; the longest that finished | 37,466 changes in 25.5 MB; 2.0 million in 598 MB |
| A member's peak memory | 347 MiB |
| Updates, 200 a second: p50; p99; failed | 139 ms; 432 ms; 0 |

An earlier run was stopped after 5 minutes, with 976 finished. Its p99 was 428 ms, and 179 updates of 60,059 failed, [probably](many-members-at-once.md#the-updates-that-failed) since the members starved the witnesses of cores.
