# What a thousand witnesses cost the replicas

## The problem

With 1,000 witnesses on 8 cores, 0.14.0's replicas used 4.4 cores at only 200 updates a second, and at 2,000 a second updates took up to 5 s.
The cost follows the rounds and not the changes, so it is all in asking. The aim was a p99 under 2 s, or better 1.2, with 150 witnesses killed, 150 frozen and 75 signing badly. That leaves exactly the quorum.

## The floor

A check takes 36 µs and a signature 25, on an idle core. In each round the leader signs a term for every witness, and checks a vote and a cosignature from each that answers. We allow 40 µs for each of the two calls.
That is about 130 ms for a round. Each of the five replicas then checks the note's 625 lines, in 22 ms. At a round every 180 ms that makes 1.4 cores, and at two rounds a second, half a core.

## Each change by itself

A profile of the leader among 200 witnesses, of which 75 were bad, showed 30% in checks, of which half were of notes that the leader had made itself. The collector took 20%, and growing new stacks 6%.
These are its processor's milliseconds for a round in that cluster, at 100 updates a second, three times in turn. The machine had a load average of 60 to 170, so only the first and last changes are clear of the noise.

| Change, each on top of the last | ms |
|---|---|
| None | 279, 301, 351 |
| A vote's reply shows the note that the witness holds. If that is the leader's own, its four signatures are not checked again. | 229, 248, 292 |
| Notes are checked with `curve25519-voi` under the standard library's rule: 36 µs a line, from 58. Clients, witnesses and mirrors gain too. | 272, 232, 246 |
| A call that ends in time starts no goroutine, where it started two. | 207, 226, 221 |
| A note and its proofs are encoded once for all witnesses at the same size. | 181, 217, 230 |
| A small heap may grow by 32 MiB, or double if that is less, before it is collected. It was 30%. | 138, 163, 140 |

A follower went from 40, 41 and 73 ms to 22, 27 and 23.

**Not built:** checking a note's lines as a batch. A batch accepts a few signatures that `crypto/ed25519` refuses, and a witness picks its own, so one liar could make replicas and clients disagree about a checkpoint.

## The result

[The figures](figures.md#a-thousand-witnesses-in-0170) have the runs. Beside a second, idle cluster the p99 fell from 2.2 to 2.3 s to 1.5 to 2.0. Alone on the machine, in two runs while the host withheld a ninth of its time, it was 0.94 and 1.20 s.
So the 2 s are met on 32 cores, with little to spare, and 1.2 s only at best. With all 1,000 on 8 cores they are not met.

## What stood in the way

Our wrong guess was that 200 witnesses would show what 1,000 cost. There the leader had halved its time, but here the replicas still use 6 to 10 cores, only a seventh less than before, though for more rounds.
In a profile at this size the leader has 5.8 cores and each follower one. A third of the leader's is the collector, and half of that is scanning stacks: it has two goroutines for each witness, and two for each connection.
Its heap is too large for the last change above to help. Checks are a seventh. The profile was taken with 32 threads, on a host that withheld time, so some of it is spinning.

## Pacing the collector by the stacks

With `gctrace`, the leader had 80 to 106 MB in use and 9 to 14 MB of stacks, and collected several times a second. Each collection stops the program twice, and on a busy machine a stop waits for threads that have no processor.
Now each byte of stack earns 48 of headroom, up to the 512 MiB that a large state gets anyway. The limit on memory still overrides it.

The five replicas were restarted on each build in turn, among the same 1,000 witnesses, of which 225 were killed and 150 frozen. Each run sent 2,000 updates a second for 10 s, under a load average of 100 to 180.

| | p50, ms | p99, ms | Collections | The replicas' processor seconds | The leader's peak, MiB |
|---|---|---|---|---|---|
| 0.17.0 | 397, 672, 705 | 897, 913, 1,163 | 216, 182, 185 | 79, 73, 63 | 309, 463, 508 |
| Paced by stacks | 276, 309, 270 | 492, 467, 428 | 13, 14, 15 | 57, 51, 51 | 657, 640, 652 |

It costs up to 350 MiB. In the leader's profile, signatures are now 29% and system calls 16%, and nothing else is over 10%. A follower spends over half of its 0.4 cores on the note's signatures.
So a transport that holds no goroutine for an idle connection was not built.

## What it cost elsewhere

With 40 witnesses and a million records, the peak's p50 and p99 were 156 / 270, 157 / 272 and 152 / 261 ms for 0.14.0, and 143 / 245, 140 / 237 and 140 / 239 in turn.
`time-failover.sh` ran twice for each, side by side on 16 cores. The slowest update in 12 losses of a site was 1.60 to 1.82 s for 0.14.0, and is 1.24 to 1.55. Its replicas are not apart, unlike the recorder's.
A killed leader alone took 1.12 to 1.33 s and takes 1.24 to 1.43, and no fault 1.04 and 1.22, which is the known price of [the copy](copy-first.md). Both comparisons include all changes since 0.14.0.
