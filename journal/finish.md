# The time before and after the scan

## The problem

Once the scan of the log runs on many machines, the rest of a recovery is half of it. With 4 million records
(`generate --changes 60000000 --record-factor 10`: 4.5 million keys, a snapshot of 840 MB, 1.7 GiB in memory)
the rest took 8 to 9 s.

Every figure here is from a 32-core Zen 5 virtual machine under a load of 50 to 120 from other work. So wall
times are single runs that are too long by an unknown factor, and choices were made on processor time.

| Seconds | Before | After, replicas waiting | Floor on 32 cores |
|---|---|---|---|
| Start to the first chunk | 0.5 | 1.3 | 0.1: three round trips and four fsyncs |
| Last chunk to the state's root | about 2.7 | 1.3 | 0.15 |
| Findings, and the record signed | 0.1 | 0.15 | |
| The seed written | 0.75 | 0.5 | 0.35: one core fills the page cache at 2.4 GB/s |
| The epoch opened | 0.1 | 0.15 | |
| To the first lookup on five replicas | 4.5 | 1.1 to 2.0 | 0.25 |
| To the first update | 0.2 | 0.1 | |

The first row grew because the replay now needs the witnesses' dates before it starts: 14,000 signatures. They are
fetched while the sources are bisected, which was not timed: in the table the two ran in turn, at 0.2 to 0.6 s each.

## The roofline

A key of 185 bytes costs about 7 blocks of SHA-256: four for its value, one for its node, two for its fork. At 15 ns
that is 105 ns. Writing its 380 bytes of memory takes 15 ns if the pages are the process's already. So one build or load
needs about 0.7 s of processor time, with parsing. It takes 2.6 s to load and 6.7 s to build from keys in random order.

The guess was that hashing would dominate. It is about a sixth of the profile. The rest is memory:

- **The first touch of a page** costs 0.65 ms a megabyte here in small pages, and up to 2.2 ms in huge ones, which the
  host must supply. Five replicas touch 9 GB.
- **Collections while a state grows** free nothing. At the replica's pace of 30% there are over 20 of them.

## Levers

| Lever | Without | With | Measured on |
|---|---|---|---|
| Hash values, and nodes of one height, 16 at a time | 1.34 s | 0.87 s; 1.2 s in a plain build | Processor time to load 1.5M keys |
| Keep added pairs in pages, and each core on its own shard | 2.3 s | 0.75 s | The same, to add them |
| Build as a load does, into packs | 2.0 s | 2.0 s | The same, to build. Packs pay in the next row. |
| Write the snapshot from packs, by a plain walk | 0.93 s | 0.15 s | The same, to encode |
| Fetch 64 pairs from their pages together | 2.1 s | 1.5 s | The same, to build |
| Pause the collector during a load | 1.5 s wall, 6.4 s of processor | 0.6 s, 3.2 s | One load of 4.5M keys |
| Start the replicas beforehand, with their memory touched | 4.2 to 5.8 s | 1.6 to 1.8 s | From the end of `recover` to a lookup |
| Have them load the state while the epoch opens | 1.6 to 1.8 s | 1.1 s | The same, one run |
| Start the disk on a long file while it is written | not measured alone | at most 0.2 s less | The fsync of 840 MB took 0.2 s |
| Ask for huge pages before the fence, not in the replay | 0.7 s | 0.05 to 0.1 s | Wall time of that call |
| Collect at 50% growth, not 100% | 8,120 to 8,410 MiB | 7,510 MiB | Peak of `recover` |
| Collect once before the build, and not during it | 7,510 MiB | 7,040 to 7,090 MiB | The same |
| Hold back the records of a crowded bucket | 85 s | 0.4 s | 4,000 records of 8 KB under one prefix, and one root |

`memory.Expect` stays. In two runs each, the replay took 165 and 172 s in user mode without huge pages, and 134 and 138 s
with them. Without them the process also took 2.5 to 3.3 s to exit, against 0.2 s.

## To separate machines

One machine sends 970 MB/s in all, and a pair manages about 450 MB/s while both send. Five copies of the snapshot would take
4.3 s from one sender, and take 1.9 s down a chain. Sending a fifth to each replica, for them to swap, is no quicker:
each must still receive it all.

| On the wire | Ratio | Processor time to pack; to unpack | Down the chain, computed |
|---|---|---|---|
| Plain | 1 | | 1.9 s |
| **S2** | 1.42 | 2.8 s; 0.8 s | 1.3 s |
| S2, "better" | 1.51 | 7.0 s; 1.1 s | 1.2 s |
| Zstandard, fastest | 1.68 | 8.5 s; 2.2 s | 1.1 s, but packing takes as long on 8 cores |

One hop over loopback, with the load and the file, took 2.6 s when one goroutine unpacked, and 1.7 s with four. It has not been
timed between separate machines. On one machine a chain is slower than a shared directory, since five copies go to one disk.

A compressed snapshot format was not built. It would cost every local start that processor time, and replicas of 0.3.0 could not
read it from their peers. Reading blocks from the file in parallel was not built either: one core reads them in less time than
eight take to hash them.

## Memory under a limit

A plain `go build` links the C library, which reserves 72 MiB of addresses for each thread. Under `ulimit -v` the program
therefore starts itself again with one C heap and small stacks. With that and Go's limit set from what is allowed, a flood of 2
million entries on 32 cores is recovered within 4 GiB of addresses, at a peak of 1.5 GiB.

Go's runtime exits with status 2 when it dies, and has no setting for that but to raise SIGABRT. A supervising parent process
could choose any status, but would double the processes and have to pass on signals.
