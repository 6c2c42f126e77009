# Keeping a replay within its memory

An audit [passed its limit](bugs/suspect-q72-audit-passes-its-memory-limit.md), and by more on more cores. Trustees use laptops.

## Where the memory went

Heap profiles at the highest live heap, on generated histories with as many changes as imported records:

| Cause | Seen | Now |
|---|---|---|
| Each shard copies the holdings, and has up to 16 MiB of part-filled pages | 250 MB in 18 shards, under a limit of 512 MiB. Empty shards overfilled their room, so they wrote base after base. | A shard for each 512 MiB |
| The tree that checks seals, and two windows of 2^19 writes | About 400 MB under 1 GiB | The tree's share leaves out 256 MiB for chunks. Windows take a sixteenth. |
| A builder on each core | Spikes of 130 to 170 MB on 32 cores | A core for each 128 MiB |
| Three chunks of an import in flight, and more read ahead | 390 MB under 1 GiB | One chunk for each 768 MiB, and under 2.25 GiB no import is read ahead |
| One chunk of an import: read, sorted, applied and hashed | Over 300 MB | The floor of 512 MiB |

## What each step gained

Peak resident MiB with `GOMAXPROCS=32`. Each is one run on a heavily loaded machine, so times are not compared.

| | 500,000 records in 512 MiB | 2 million in 1,024 MiB |
|---|---|---|
| Before | 731 | 1,550 (0.14.0) |
| Shards, tree and windows | 588 | 1,146, stopped early by hand |
| Also cores and large chunks, and a lower bound on read buffers | 476 | 973 |
| No read-ahead of an import, in place of that bound | 477 | 944 |

With a ruling that voids one change in the middle of the smaller history, the peak is 483 under 512. Two million records under 512 MiB now stop at 458 MiB, with the message. With 9 GiB or more, only the tree's room is smaller, by 96 MiB.

## Options that lost

- **A lower bound on the fetcher's large buffers** is the third row. A chunk that gets no buffer is read by tiles, which takes more memory and more round trips. Not reading ahead saves as much.
- **A floor worked out from the count of records.** Neither the founding record nor a checkpoint has that count, and a long log may have few holdings. So the floor covers only the chunk, and spares short logs. The rest is measured as the replay goes: a live heap at the limit is memory that no collection can free.
- **Stopping at the machine's own memory.** Swap may carry such a replay through, nobody could raise that limit, and outside Linux it is a guess. Only `GOMEMLIMIT` and a control group stop a replay.
- **Taking an import's chunk in pieces** would lower the floor, and was not built. A stored chunk is proven only at its end, so its pieces could not go on before that.

## What remains

The watch sees only what a collection found, so a unit may kill the process first. It covers the replays up to the findings, and not a later check of seals, or the writing of a seed. Since [an attack](attack-memory-0.15.md), it also spares a recovery that has fenced.
