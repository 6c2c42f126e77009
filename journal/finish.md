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

A replica needs the records and nothing else before it serves: it rebuilds the trie, and checks the root. Nothing of them can be sent
during the replay, since the average record is edited 150 times, up to the end. So each replica must receive 840 MB, or 590 MB packed, and write it once.

| Floor, at 4 million records on 8-core machines | Seconds |
|---|---|
| Receive 590 MB, at the 290 to 400 MB/s that a machine gets while all send to all | 1.5 to 2.0 |
| Meanwhile, write 840 MB around the page cache; load it into touched memory | 0.6; 0.5 |
| Before that, the record; after it, the archive, an election and one round | about 0.2; 0.3 |

The first design passed the state down a chain of the five replicas. We took a pair of machines to carry 450 MB/s, and computed 1.3 s.
It took 12 to 18 s at 600M changes. Two guesses were wrong:

- **One connection** carries 60 to 220 MB/s, and 10 to 45 MB/s if either machine is short of cores. Links to different peers add up. A chain
  runs at the pace of its worst connection. So pieces of 1 MiB now go to whichever replica has room, eight at a time, and each passes its
  pieces to the others. At 100M changes (140 MB), the state was sent 1.0 to 1.2 s after the record was signed, against about 2.3 to 3 s.
- **The page cache is new memory.** Writing 840 MB through a cold one took 3.7 and 3.9 s, and around it 0.6 to 1.1 s. The sender and every replica
  paid that. They now write around it. A seed that is not delivered still goes through it, since five readers that go around it take 1.6 s.

A replica answers for a piece only once it has passed it on. That bounds the memory, and lets the sender give the piece to another if it dies. The price
is that all go at the pace of the slowest, down to about 10 MB/s, where it misses a piece and gets the rest directly. Slack in the chain (a439f8e) was not enough.

| On the wire | Ratio | Processor time to pack; to unpack | At 450 MB/s, computed |
|---|---|---|---|
| Plain | 1 | | 1.9 s |
| S2 | 1.42 | 2.8 s; 0.8 s | 1.3 s |
| S2, "better" | 1.51 | 7.0 s; 1.1 s | 1.2 s |
| **Zstandard, fastest** | 1.68 | 8.5 s; 2.2 s | 1.1 s |

On one machine a delivery is slower than a shared directory, since six copies go to one disk.

At 600M changes on 32 machines the replicas then received 220 MB/s each, for 2.7 s, while the coordinator had three idle cores or more. So two things followed, which were
timed on one machine only:

- **Zstandard took S2's place**, also for the shards' final records, which went from about 570 to 500 MB. Packing the seed takes 6.8 s of processor, for 2.6 s.
- **The records are sent, and written, while the trie is built.** Their keys come first and no epoch's opening changes them, so only the last 2% of a
  snapshot waits for the record, and its root is filled in afterwards. Sending starts the time of the build and the record sooner, 1.2 s or more on 8 cores. With no delivery on
  32 cores, the seed was written 0.95 and 1.3 s after the build began, against 1.1 to 1.7 s.

Not built: sending the records from the workers straight to the replicas, which would then build a state in a second way. Nor is a slow piece sent
again on another connection. In that run one replica stood still for a second at the end, and we could not tell its disk from its network.

A compressed snapshot format was not built. It would cost every local start that processor time, and replicas of 0.3.0 could not
read it from their peers. Reading blocks from the file in parallel was not built either: one core reads them in less time than
eight take to hash them.

## Warm and cold pages

These machines give free pages back to their host within seconds. Five loads of the state at once take 2.2 s in pages that must come from the
host again, and 0.75 s in pages that were just in use. Which a run gets is partly luck, so single runs mislead.

| Lever, at 4 million records | Without | With | Measured on |
|---|---|---|---|
| The coordinator touches the trie's memory during the replay, on one core | 5.1, 4.9, 3.6 s; 1.6 and 1.7 s in two runs that touched a tenth, and presumably got warm pages | 1.6, 1.5 s | Last chunk to the root, on 8 cores with 6 workers on the same machine |
| It puts the shards' final records as they arrive, and they come packed | 780 MB held; 1.3 bytes an entry sent | None held; 0.8 bytes | Not timed by itself |
| `recover` gives back the state's memory once the seed is written | 3.2, 3.1, 3.0 s | 2.5, 2.7, 2.8 s | Seed to first lookup, with `recover` kept alive for 2 s more, as by a long check of documents |
| It gives back the builder's memory as it starts on the seed | 0.5 s; once 2.8 s | 0.5 s | Writing the seed. It is for the cold case, which we could not bring about at will. |
| A replica loads its seed's state while it opens its archive | The load starts after 0.45 s | After 0.1 s | From the seed's appearing |
| A second collection, once the shards are emptied (not kept) | 0.94, 0.88 s | 0.95, 0.89 s | Last chunk to the root, on 32 cores |

## Many verdicts

With 139,000 verdicts (`second-recovery`, 20M changes), 2.2 s passed between the state's root and the seed's name. It is now 1.1 s, in single runs under load.

| Lever | Seconds saved, read from timelines of the steps before and after all four |
|---|---|
| Open the epoch while the findings and the report are written | 0.3 to 0.5 |
| Verify the certificate once, and beside its encoding | 0.15 |
| Leave the restored documents for later, if there are over 1,000 | 0.35, and 0.2 more in each replica |
| Make the calendar beside the list of people, and find earlier verdicts with a cursor | 0.2 |

The seed still waits for the findings, which costs about 0.2 s here. A recovery that was complete without them would have to repeat its audit after a crash, from
disks that may be gone by then. For the same reason they are written twice if documents are pending; the second time is after writes resume.
Judging takes 3 to 4 µs a verdict on one core, with no step that stands out. It is a tail only when the verdicts crowd the log's end, and was left alone.
Reading each group of skips ahead, to overlap the cache misses, gained nothing on 60 million changes of `long-chains` (11.3 s against 10.3 and 11.3).

## Memory under a limit

A plain `go build` links the C library, which reserves 72 MiB of addresses for each thread. Under `ulimit -v` the program
therefore starts itself again with one C heap and small stacks. With that and Go's limit set from what is allowed, a flood of 2
million entries on 32 cores is recovered within 4 GiB of addresses, at a peak of 1.5 GiB.

Go's runtime exits with status 2 when it dies, and has no setting for that but to raise SIGABRT. A supervising parent process
could choose any status, but would double the processes and have to pass on signals.
