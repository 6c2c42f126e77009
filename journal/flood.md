# Recovering from a flood

## The problem

Witnesses never see content, so the log key gets any amount of junk cosigned, and each entry needs a verdict. A million junk entries gave a 132 MB certificate, and the test process peaked at 1.8 GB. `verify` read at most 1 GiB, about 8 million verdicts, and a replica at most 1 GiB of its list. An intruder could keep a recovery from finishing.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Fold runs of malformed entries into one verdict | Unsigned or replayed changes are as cheap. |
| Past some count, fold any run of skipped entries, with no claims | Bounds everything. But an intruder who floods first and forges afterwards gets no forgery explained. |
| A ruling that gives the junk up | The intruder mixes it with saved updates. |
| Keep the list in memory, but lean | 96 bytes a verdict before its entry and the hashes, in every replica, for good. |
| **Every verdict as before, in temporary files** | Chosen. The quarantine root and the rules stay as they are. |

One type, `spill.Tape`, holds the verdicts and the entries behind them. It also held each lane's skips, until those were [judged during the replay](replay.md#long-chains). Root causes are worked out as verdicts are written, from the tape itself. Files are read with `pread`, not mapped, so that resident memory means what it says.

The findings list an equal share of each class, fault and operation. Listing the first so many would let junk hide every forgery after it. A flood of the same kind as the forgery still can, from the report though not from `explain`.

The verdicts left the certificate for a binary file of 40 bytes each, against 132 in JSON. At first `verify` passed without that file, and listed the verdicts as not proven. But anyone can strip a certificate, and a script looks only at the exit status, so it now fails.

## Measured

`go test ./internal/e2e/incidents -run Flood -v -flood N -flood.kind KIND`: real processes, one run each, on 4 to 8 cores of a shared machine. The forged changes have no signatures. Memory is the process's peak.

| 30 million | `recover` | Memory | Left on disk |
|---|---|---|---|
| Junk entries | 66 s, 91 s of CPU | 1.5 GiB | 2.7 GB |
| Forged contacts, all different | 229 s, 226 s of CPU | 8.8 GiB | 6.0 GB |
| Forged new records, all different | 177 s, 262 s of CPU | 9.6 GiB | 6.4 GB |

After the junk, the certificate had 10 kB and its verdicts 1.2 GB. `verify` took 16 s of CPU and 33 MiB, and with `--log` 57 s and 1.6 GiB. A replica started from the seed peaked at 190 MiB and saved a change at once, but timed out on `history` for its first 22 s. `explain` took 27 to 36 s and 0.4 GiB. The two forged runs were stopped after `recover` and `explain`, for want of disk.

A second recovery on top of the junk took 115 s and peaked at 16.3 GiB. That is the size of the range reserved for huge pages, which that build sometimes zeroed. With that fixed, a second recovery on 6 million took 0.8 GiB, as the first did. The 30 million were not run again.

With 786,432 entries of 4 KiB, so that each chunk has 268 MB, `recover` on 8 cores took 8.2 GiB and 28 s. With such chunks taking turns, it took 2.2 GiB and 36 s. Chunks of the full 4 GiB were not tried.

## Still in proportion

- **Claims.** A skipped change that would have provided something leaves a claim, and later verdicts depend on all of them. Packing them into one map entry for each contact or name gave the 300 bytes above, garbage included. A filter of the claims that some later change consults would drop those of a simple flood, but a chain in which each forgery uses the last defeats it, so the bound would be the same. Sorted runs on disk would bound it.
- **`export --since`** keeps the name of each record or holder that an undone change touched, one for each line that it writes.
