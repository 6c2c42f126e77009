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

## What the manual gave, up to 0.19.0

The figures are of bb636316, unless they name another commit.

### The board's incident

```sh
cadastre-drill generate --dir D --changes 600000000 --attack board
cadastre-drill bench incident --dir D --board --link-copies --sittings 2
```

The full size has 4 million records, and a log of 64 GB. This is one run of ea71b545, on a machine that was busy with other work. The parties' files were in memory, and their limits were measured, not enforced. The journal has [the details](where-the-time-goes.md#the-full-size-through-the-mailbox).

| | |
|---|---|
| To the first update; what the 15 Mbit/s link needs | 47.3; 42.7 min |
| Writes stopped | 22 s |
| Updates until the fence: p50; p99 | 147; 360 ms |
| Pulled: operator; trustees at 100, 50 and 15 Mbit/s | 70; 6.5, 6.5 and 5.1 GB |
| A trustee's peak memory; disk | 6.6 GiB; 10.8 GB |
| A sitting from an empty directory at 15 Mbit/s | 44.6 min |
| Afterwards, at 15 Mbit/s, a bystander lists all that ever concerned it | 11.0 MB in 15 s |
| The victim does, with 5,911 changes | 11.7 MB in 30 s |

A signer who vanishes after the fence costs the time of [a spare's check](where-the-time-goes.md#a-signer-vanishes).

With `--ruling-from-start` on 20 million changes, and room for a fifth of the log, trustees pull 0.97 times the log, and the one whose check is killed 1.00. On 6 million, where fixed costs weigh more, they pull 1.06 and 1.19. Each is one run.

Twenty years in place of six, with the same 40,000 records, take a trustee at most 1.04 times the bytes, 1.00 times the memory and 1.06 times the disk, in [five runs](what-a-check-fetches.md#only-the-age-differs).

#### On separate machines

A tenth of the size ran on 19 virtual machines of 2 to 8 cores, in three regions 80 to 220 ms apart, with 200 updates a second and no lying mirror. Packets were large, and none was lost. The recorder found no broken promise. The journal has [each run](separate-machines.md), and one more whose audit an outage spoiled, before that was fixed.

| Faults, in one run each | To the first update | Writes stopped by the fence | Updates: p50; p99 |
|---|---|---|---|
| None (607dc9ee) | 6.4 min | 21 s | 0.95; 1.5 s |
| Eleven losses of power, and the leader's region cut off (607dc9ee) | 7.8 min | 99 s | 1.6; 2.6 s |
| Every role but the old replicas loses power, and a region is cut off at the fence (ea71b545) | 7.5 min | 25 s | 0.98; 1.5 s |
| All mirrors and witnesses lose power (shortly before 0.18.0) | 7.0 min | 16 s | 0.97; 1.6 s |

### A prepared incident

```sh
cadastre-drill generate --dir D --changes 40000000 --records 2000000 --holders 12000 --attack stolen-keys --rules 7
cadastre-drill bench incident --dir D --link-copies --prepared --watch-limit 1s --cadastre PROGRAM
```

All parties have audited up to 100,000 changes before the end. 0.14.0 ran with `--by-files`. The host withheld a tenth of the cores during the second pair.

| Seconds, in turn | To the first update | Writes stopped |
|---|---|---|
| 0.14.0 | 98.8, 106.4, 83.9 | 8.2, 8.4, 7.7 |
| This release | 27.5, 54.3, 31.5 | 6.3, 8.2, 6.8 |

### Replacing a witness

An [upkeep](../docs/recovery.md#upkeep) ran on the registry of `cadastre-drill up`, on loopback and 8 cores, with three trustees who attend and answer at once. The longest gap between one client's saved writes was 0.67, 0.61 and 0.74 s. With a mirror frozen it was 1.12, 1.54 and 1.20 s.

### A cold recovery

`cadastre-drill bench recover --dir H --cadastre PROGRAM` ran on `generate --changes 60000000 --rules 7`. The baseline's own drill wrote its history, and timed it. The host withheld 7% of the cores, and unevenly.

| In turn | First update, s | Writes stopped, s | `recover` exits, s | Peak GiB |
|---|---|---|---|---|
| The baseline, f0f8fe5 | 42.9, 24.3, 27.4 | | | 7.3 |
| 0.14.0 | 9.8, 15.7, 7.2 | 1.2, 1.8, 1.1 | 50, 70, 38 | 4.3 |
| This release | 13.6, 8.1, 6.2 | 2.1, 0.9, 0.8 | 21.0, 10.9, 8.9 | 4.4 |

### Imports

Both commands ran on 8 cores, with `--publish address`, on the files of a registry with a million records (9397965e).

| Seconds, in turn | `import` | `reconcile`, with nothing to do |
|---|---|---|
| 0.14.0 | 15.5, 14.6, 14.3 | 23.5, 22.7, 22.8 |
| This release | 4.6, 4.6 | 7.0, 7.1 |

### Serving

`internal/drill/time-writes.sh D peak OLD NEW` sends 2,000 updates and 150,000 lookups a second to five replicas with 4 million records, while 12 of 40 witnesses are down. None failed. This, the thousand witnesses and the lost site are of 9397965e.

| Updates, in ms, in turn | p50 | p99 |
|---|---|---|
| 0.14.0 | 151, 154, 152 | 257, 262, 262 |
| This release | 140, 143, 138 | 237, 244, 231 |

### A thousand witnesses

`internal/drill/time-writes.sh D "witnesses starved" OLD NEW` sends 2,000 updates a second for 10 s among 1,000 witnesses, of which 375 are killed, frozen or lying. All share one machine.

| In turn | p99 on 32 cores, s | The replicas' cores | p99 on 8 cores, s | Refused there |
|---|---|---|---|---|
| 0.14.0 | 1.01, 0.78, 0.86 | 12.1, 11.9, 12.0 | 2.34, 3.02, 2.04 | 0, 719, 52 |
| This release | 0.57, 0.53, 0.48 | 6.5, 6.9, 7.0 | 1.93, 1.52, 1.68 | 143, 0, 0 |

### An hour under faults

`cadastre-drill bench soak --dir D` offers 2,000 updates and 150,000 lookups a second, on a million records in memory, through faults, sittings and a recovery. Neither run broke a promise, and the hour showed [no leak](an-hour-at-the-peak.md). Many of the faults stop writes on purpose.

| One run each | Faults | Updates saved, a second | Lookups verified, a second | p99 of each |
|---|---|---|---|---|
| An hour with `--lookups 30000`, on an overloaded machine (26b5eaaa) | 86 | 1,953 | 23,871 | Both timed out at 10 s |
| 12 minutes (8a0116c3) | 17 | 1,991 | 149,999 | 1.9 s; 6.8 s |

| What grew with the log | Bytes a change |
|---|---|
| The log, with its hints and index | 88 |
| A follower's notes for feeds | 48 |

### The loss of a site

```sh
SLOW=1 recorder/run -witnesses 40 -far 250ms -far-mirrors 100ms -apart 20ms -followers 0 -setters 0 \
    -updates 100 -reads 20 -whose leader -how H -faults site,site,site
```

This loses the leader, a mirror and 8 witnesses, nine times for each `H`: `hold`, `freeze`, `break` and `kill`. The four ran side by side. An edit that is not saved can wait 5 s for a frozen replica.

| The slowest saved edit of each of 36 losses | Median | Worst | Over 2 s |
|---|---|---|---|
| On a quiet host | 1.46 s | 1.78 s | 0 |
| While the host withheld 23% of the cores (bb636316) | 1.7 s | 4.4 s | 15 |

### Watching

`watch --from 0 --once` took these from two mirrors of the board's full-size log, at 15 Mbit/s, with no recovery and no tail (0e38b661). The nodes shared under five cores.

| Changes listed | 145 | 9,234 | 38,916 |
|---|---|---|---|
| Pulled; time | 1.4 MB; 30 s | 9.4 MB; 76 s | 30.7 MB; 158 s |

### The page

A browser that has nothing follows a link to a lookup, and pulls 6.4 MB over HTTP/1.1 at 15 Mbit/s. Each figure is the range of three runs of `go test -C interop ./browser -run '^$' -bench FirstAnswer`. A busy machine added up to 1.2 s.

| Round trip | 30 ms | 150 ms | 300 ms |
|---|---|---|---|
| Until the proven answer | 4.0 to 4.1 s | 4.7 to 4.8 s | 5.7 s |
