# Timing the whole incident

## The problem

`bench recover` has the log on a local disk and three trustees' keys at hand, so nobody checks anything and no byte crosses a narrow link.
By the manual, each trustee reads the log while writes are stopped. `bench incident` runs that, and the generator gives it a registry with ten changes a record, where the standard one has 150.

## Method

```sh
cadastre-drill generate --dir D --changes 10000000 --records 1000000 --holders 6000 --attack stolen-keys --old-kind
cadastre-drill bench incident --dir D --watch-limit 1s [--prepared] [--order check-first] [--cadastre OLD]
```

The history is of the old kind, so that both programs read the same files. One copy of its log, L, is 1,215,911,193 bytes. The floor is 97 s cold. Prepared, 11 MB are new, and it is 6 s.
Machines and links were the defaults. "Now" is the product of bb4cb871.

The machine was a 32-core EPYC with a load of 25 to 140 from other work. Three or four of these runs went on at once, and gave their parties the same cores. **So the times are rough.**
Each row is one run. Bytes are counted exactly, though a program that asks again when a reply is late pulls more under load. Every finished run had 5,476 verdicts and none wrong.

| | Clock, s | Writes stopped, s | Operator, L; after the fence | Trustees, L; after the fence | Peak GiB: operator; trustee |
|---|---|---|---|---|---|
| 0.7.0, cold | 709 | 491 | 12.25; 6.77 | 2.36 to 2.55; all | 3.2; 2.8 |
| Now, cold | 464 | 367 | 6.10; 4.00 | 1.05; all | 3.2; 3.0 |
| Now, cold, `check-first` | 567 | 313 | 5.99; 3.88 | 3.16; 1.07 | 3.8; 3.5 |
| 0.7.0, prepared: **stopped unfinished** | over 2,100 | over 2,000 | over 9.5 | 2.62, 2.90 and over 2.1; all | |
| Now, prepared | 1,096 | 919 | 7.51; 3.88 | 1.03 to 1.10; all | 3.2; 3.0 |

An earlier cold run of each gave 641 s with 509 stopped on 0.7.0, and 420 s with 352 stopped on the product of 0bbd6000. So the cold clock is 6.6 to 7.3 times its floor on 0.7.0, and 4.3 to 4.8 times now.
The unfinished run was stopped as the trustee at 15 Mbit/s was in its second pass.

## What dominates

| Step, cold | 0.7.0: s | Operator's MB | Now: s | Operator's MB |
|---|---|---|---|---|
| audit | 49 | 1,719 | 38 | 1,301 |
| rule | 168 | 4,949 | 59 | 1,248 |
| draft the record | 191 | 3,218 | 215 | 1,366 |
| check and sign | 268 | 290 | 130 | 290 |
| open the epoch, and serve | 33 | 2,829 | 22 | 1,324 |
| documents, after the clock | 23 | 1,890 | 27 | 1,884 |

- **Drafting the record waits on round trips.** After its replay, `recover` pulls about 0.46 MB a second for 130 s or more, on a link that carries 125. That is one tile for each round trip of 80 ms.
  It fits `ceremony.Brief`, which reads each verdict's entry in turn, over the 1,900 tiles of the intrusion. That is from the code, and was not profiled. With trustees at hand there is no briefing, so `bench recover` never showed it.
- **Every audit from the mirrors reads the whole log again**, even in a directory that has audited it. So being prepared saves a trustee no bytes, and its narrower link makes the stop longer. `check-first` only adds two passes.
- **The documents cost the operator 1.5 L** once the seed is there, though they are about a hundredth of the log.
- A prepared operator's first audit pulled 2.6 L, and a cold one's 1.07. The cause was not looked for.

The member's watch was measured apart, from the recovery's head. On 0.7.0 it had pulled 383 MB when it was stopped after 250 s, with most of the log still to read.
On 0bbd6000 it took 225 MB and 141 s, since a record of the old kind has no index of verdicts. On a history of the new kind, with 300,000 changes, it now takes 111 kB.
There, 117,000 entries behind, it pulled 58 MB for 12 MB of new log.

## Everybody ready before the fence

These are single runs on the same size, of the new kind, under a load of 50 to 140. The changes landed together, so the table gives each one's step, and none was timed alone. The next section has the totals.

| Step, cold | "Now" above: s; operator's MB | d7d73156 | What changed there |
|---|---|---|---|
| audit | 38; 1,301 | 15.5; 1,243 | Reads at the link's speed |
| rule | 59; 1,248 | 5.1; 0.2 | The own copy, and waypoints in a shorter log |
| the trustees get ready | | 98; 1.7 | Their download starts with the audit, and writes go on |
| draft the record | 215; 1,366 | 1.8; 0.2 | [The audit is held](standing-by.md), and the briefing reads the own copy |
| check and sign | 130; 290 | 4.3; 13 | The trustees' checks wait with their results |
| open the epoch, and serve | 22; 1,324 | 3.3; 0.2 | No second audit, and the replica has the state |
| documents | 27; 1,884 | about 4; 8 | The audit keeps their list |

- Starting the trustees and replicas early was run apart: prepared, writes stop for 13.9 s with that and 32.8 s without.
- Two things in the measure changed. Writes count as stopped from when the fence is sent, which is 1.4 to 1.9 s after the third signature, since `recover` first catches up. And the files that parties exchange now cross their links.
  Before that, the prepared stop was 9.9 s: the record has a briefing of 4.3 MB, which takes 2.3 s each way at 15 Mbit/s.
- The opening takes 1.4 s at 80 ms. Its round trips were not traced.

## Release 0.9.0, at a twentieth

```sh
cadastre-drill generate --dir D --changes 10000000 --records 1000000 --holders 6000 --attack stolen-keys --old-kind
cadastre-drill bench incident --dir D --watch-limit 1s [--prepared]    # for 0.7.0: --order fence-first --cadastre PATH
```

This [includes](../docs/drill.md#bench-incident) every download and three trustees' checks. One copy of the log, L, is 1,216 MB, which takes the slowest cold trustee 97 s. The first three rows ran three times in turn, with 0.9.0 at 7ba5cf82, on 32 cores with a load of 25 to 115 from other work. The last is one run of d7d73156.

| | Seconds to the first update | Writes stopped, s | Operator pulled | Each trustee pulled | MB after the fence: operator; trustee |
|---|---|---|---|---|---|
| 0.7.0, cold | 557, 546, 552 | 474, 468, 474 | 11.8 to 12.0 L | 2.4 to 2.6 L | 7,900; 3,000 |
| Cold | 127, 127, 126 | 8.4, 8.0, 7.6 | 1.04 L | 1.015 L | 21; 4.6 |
| Prepared | 41, 38, 42 | 12.8, 12.6, 12.5 | 56 MB | 23 MB | 21; 4.6 |
| Prepared, `--order fence-first` | 49 | 32.8 | 56 MB | 23 MB | 21; 23 |

Writes count as stopped from when the fence is sent. A trustee's memory peaked at 2.1 to 2.5 GiB.
Prepared parties are 100,000 changes behind, or 11 MB. In the manual's order they read those before the fence, and no entry comes later. Under `fence-first` the trustees read them, and replay the ruling, while writes are stopped. The record is 4.3 MB of what a trustee pulls, and the operator gets three back.

## At full size

The history has 200 million changes, 20 million records and 120,000 holders, and was written by 0.9.0. L is 25,916 MB. [Figures](figures.md#last-measured-on-0110) has the commands.
The disk had 33 GB left, and four parties needed an estimated 180. So states now [share a reference](shared-states.md), three homes were in memory, and `--link-copies` frees each segment of the operator's copy once it is written.

| Run | Outcome |
|---|---|
| 1. The first 62 million entries, one audit on 4 cores and 12 GiB | 351 s, and 130 more for a ruling. It peaked at 12.1 GiB, since garbage filled all of `GOMEMLIMIT`. The product now leaves a tenth. Stopped before the fence, when the machine ran out of memory beside the generator. |
| 2. The same on 8 cores and 16 GiB, with every seal checked | Stopped after 124 s, for the same reason |
| 3. Prepared, e3b60360 | No wrong verdict, and writes stopped for 8.2 s. **Trustees peaked at 13.9 GiB**, and took 378 s over the ruling. **The operator pulled 299 MB after the fence**, against a target of 271. |
| 4. Cold, 609692cd with 6229eb7a, e2e60933 and ad149949 | 2,375 s, and every bound on a cold incident held |
| 5. Prepared, 2836b1e2 | Trustees peaked at 10.4 GiB. The operator's 299 MB stand. |
| 6. Cold, 64d25a07, on a new history by 0.10.0 | 2,420 s. With [tokens for documents](document-tokens.md), the operator pulled 4.1 MB after the fence. The new replica peaked at 9.3 GiB, and had at 11.8 in run 4. |
| 7. Prepared, cc8c986b | 248 s, where run 5 took 7.3 minutes. Writes stopped for 8.0 s, and the operator pulled 4.0 MB after the fence. |

In the cold run the operator's audit took 443 s and its ruling 82. The slowest trustee had the log after about 2,220 s, and took 140 more to build its states and replay the ruling.
Its download stood still for about 20 s while the waypoint was built. The two trustees at 100 Mbit/s pulled 1.2 GB more than the one at 300, evenly over the log, which cost them 100 s. The cause was not found.
A waiting check reads the ruling only once its first replay has ended. Reading it on the way would save up to two minutes more.

**A trustee's memory.** Three things met at the end of the replay under the ruling. Both replays built their states at once. The audit without the ruling was still held, with every node that its tail had opened.
And S2 made a table for each node's dictionary. All three were mended together, while the shards were made leaner too, so none was measured alone. One trustee from the same waypoint then took 136 s and 10.2 GiB.

**The stop grew with the holders, and not with the records.** Five steps asked every holder for every stolen key: the draft, its account, the trustee's root and account, and the last check. One pass over the stored contacts now finds them.
With 120,000 holders and only 500,000 records, that alone took the stop from 14.6 s to 7.5.

**The briefing** had up to 2 MiB of changes and 200 proofs, in Base64 twice over. With 256 KiB, and proofs only of the holders whom it names, the record is 1.0 MB in place of 4.3.
With both changes, the prepared stop at a twentieth went from 12.6 s to 7.5. A trustee who is offline sees fewer of the dependent changes.

**The documents.** The operator's 8 MB after the clock, in the tables above, were not documents: the mirrors [refused its key](bugs/final-report-leaves-documents-unread.md). Now it reads them again once writes have resumed, and they are 0.0114 L.
That alone is over the target of 0.01 L. Gzip leaves 68% of a pack. It was not built: real evidence is scans, which do not compress, and a stream would compress personal data together with text that any member chooses.

**Without a waiting check** (`--order fence-first`), the stop at a twentieth is 23.3 s, and was 32.8. About half is 20 MB at 15 Mbit/s. What grows with the records there is the replay under the ruling, over two minutes at full size. That order was not run at full size.

**The member's watch** pulled 0.1 MB across the recovery, at a twentieth. From 117,000 entries behind it pulled 29 MB, for entries that take 11 MB as stored.

Two faults were the benchmark's own. Writing the past founded the registry again, which gives another record under a later version of the rules. And it edited the seed through a temporary file, the likely cause of one failed delivery.

## The link

The relays of `--distance` delay HTTP requests, and those of the fault drills shape one pair of nodes. Neither has one rate for all of a party's connections, and a reader that opens more would gain.
So the link relays TCP, and books each 2 ms of bytes on one timeline. A connection may book 20 ms ahead, so that the line is not idle when the relay wakes late.
A cold trustee at 100 Mbit/s pulled 1,278 MB in a step of 130 s, of which the bytes alone take 102.

Three things went wrong, or would have:

- **The replica was counted as the operator.** The seed lists the mirrors as the operator reaches them, so the new replica filled up through the operator's relays. The benchmark now edits the seed's `copies`, as an operator may.
  I had taken all 2.1 GB after the clock for the replica's. 1.9 GB of it is the documents.
- **A child's peak memory from `wait4` is never below its parent's**, and the drill holds a whole state as it writes the past. So the peak is read from `/proc` while the child runs.
- A memory limit that binds needs a control group, and so privileges. `GOMEMLIMIT` is what the product plans by, and the peak is reported beside it.

## The generator

A writer that [restores its own state](generator.md#time-slices) costs a whole state for each core. With `--records` the prepass carries one state through the history, with no signatures and no seals.
A writer begins from its commit, and holds only what one segment changes. There are at most five. The true state forks from the carried one at the first verdict, so the traffic can have transfers and deletions of imported records, which a restore cannot rebuild.

| 5 million changes, on 6 shared cores | `GOMAXPROCS` | Peak, GiB | CPU, s |
|---|---|---|---|
| 1 million records | 2 | 4.5 | 184 |
| | 6 | 4.6 | 195 |
| | 24 | 4.8 | 209 |
| 4 million records | 6 | 13.3 | 239 |

The log takes 118 bytes an imported record, and 109 a change. With 20 million records and 200 million changes, 0.9.0 took 3,099 s on 3.4 cores, 62.6 GiB of memory, and 37 GB of disk, of which two states are 11.
The price is that the carrier is one core, so more cores do not help. Slices of one chunk would hold less, but each needs a copy of the planner, which has 48 bytes a record. They were not tried.
At that size over a third of all its time goes to walking the trie. Walking 32 paths side by side (eb6f54e7) took a million records from 74.5 s to 69.8, in one run each, and the memory from 4.7 GiB to 5.8. It was reverted, and not tried at full size.

## Limits of the simulation at release 0.14.0

Each party has its own cores, memory and link, whose defaults are in `--help`. The simulation has these limits:

- A link loses nothing, and has no slow start and no headers. The witnesses, mirrors and replicas reach each other directly.
- The operator's link also carries what its replicas pass on or fetch, which overstates its bytes.
- No entry is added while the parties wait.
- Parties keep to their own cores only on Linux with 22 or more. Otherwise `shared_cores` is set.
- A party's memory is given as `GOMEMLIMIT`, which nothing enforces, so compare its peak.
- With `--prepared`, the audits before the clock use no ruling and no link, and a trustee may get a copy of the operator's directory.
