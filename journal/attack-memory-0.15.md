# Attack on the memory limit and the Raft log's reserve, before 0.15.0

A model that wrote neither tried the [stop at a memory limit](memory-limit.md) and the [swap with the reserve](raft-reserve.md).

## Floods under a limit

Real audits of one directory and the mirrors, one run each on a busy machine. The figures are the highest live heap in MiB.

| Flood | Under 512 MiB | Under 1 GiB |
|---|---|---|
| 1.2 million forged records | 314 | 388 |
| 330,000 junk entries of 1.8 kB | 447 | 448 |
| 200,000 of 4 kB | Finished | Finished |
| 12,000 of 64 kB | Stopped | Stopped. Under 2 GiB it finished, with 1,299. |

So the log key can make a limited machine refuse to fence. The message names `--fence-anyway`, but that would have fenced and then stopped too.

## Found and fixed

- **The stop struck after the fence,** with writes down and the replay thrown away. A recovery that has fenced now goes on. The last flood is then recovered under 512 MiB, with a live heap of 1,393. `TestARecoveryThatHasFencedIsNotStoppedByItsLimit`.
- **A past peak stopped an audit.** The live figure is that of the last collection, which may have run during earlier work. The watch now collects again before it stops anything. `TestMemoryThatIsFreeAgainStopsNoAudit`.

## Left

Reading a huge chunk does not go by the limit. A `recover` that outgrows its limit while it awaits the fence's signatures warns and keeps trying, and refuses once they are in.

## Checked, with nothing found

- By reading: the new sizes set shards, windows and read-ahead, and no allowance of a record's replay. A machine's own memory stops no replay, though it counts for the floor.
- A process that rewrote a file through its reserve was killed 200 times on ext4, and 200 on tmpfs. The file was always one whole version. 158 kills left data in the reserve, and the next start cleared it each time.
- By reading: the new version is synced before the swap, and the names before the old one is zeroed, so no loss of power can leave zeros as the log. The zeroing is not synced, so one can bring the old log back in the reserve, until the next start.
