# Asking whether the sources still hold the own copy

## The problem

An audit reads its own copy before any node, so that copy [could hide](bugs/incident-own-copy-hides-lost-entries.md) that every source has lost some entries. The cure of 0.12.0 had two nodes decode and hash the whole log, in 32 requests a chunk: in each plain audit, before the fence, and after the opening. At 60 million changes `recover` resumed writes after 8 s and exited after 40. In a prepared incident of 10 million, a study put the probes at 15 s of 38. And a lone node was [still believed](bugs/incident-lone-node-is-believed.md).

Two things must stay true: a loss at every source is reported, and a recovery ends only once the new nodes can get every entry.

## The design

- **A proof, and no word.** A node hashes a segment's chunks under the caller's nonce. One right answer is enough, and a node that gives none is read.
- **Two forms.** The bytes as stored come first, since nobody decodes those. A node that has encoded the chunk otherwise hashes its entries.
- **A limit.** A node works on two such calls at once, and begins no chunk after 2 s.
- **Directories first.** They are compared with the fingerprints of the first reading. What one in the new nodes' reach holds needs no node, and no check of the own copy.
- **Daily.** The monitor asks every 24 hours, and `copy.asked` keeps the time and what was lost. An audit, or a recovery before its fence, asks only about those chunks, unless that note is two days old or the copy fits one call. The pass after the opening asks about all.

## Each change by itself

These are 20 million changes on 8 cores of a busy machine, with 0.15.0 and 0ab4850b in turn. Five replicas fill their archives on the same cores meanwhile.

| Seconds | First update | `recover` exits |
|---|---|---|
| From disks, 0.15.0 | 5.4, 6.8, 7.3 | 21.4, 29.1, 28.5 |
| Directories first, so that no node is asked | 5.4, 6.5, 6.7 | 7.3, 8.8, 9.1 |
| From mirrors alone, 0.15.0 | 7.3, 7.9, 8.5 | 27.3, 33.0, 33.4 |
| Proofs of entries only; one earlier run | 5.3 | 17.1 |
| Proofs of stored bytes first | 7.2, 8.0, 8.2 | 15.8, 18.0, 18.5 |

So the end is 4.1 times the first update with the old probes, 3.2 with proofs of entries, and 2.2 with stored bytes. From disks it is 1.35, and [1.4 at 60 million](figures.md#a-cold-recovery-in-0170). `recover` has since stopped pausing a second time for the replicas' start, which is 0.55 s by its constants and was not timed. What the daily note saves a prepared incident was not timed by itself.

## Options that lost

- **A node vouches by a fingerprint of its own.** A trial cut the mirrors' work to an eighth, but it is still their word.
- **Believe two nodes of an earlier release.** Two liars could pass for those. So the log is downloaded from such nodes until one mirror is upgraded.
- **An alarm from the monitor.** It would end the watch for forgeries, and an outage can look like a loss. It warns at each audit instead.

## Wrong guesses

- An [earlier entry](bugs/own-copy-rests-on-one-nodes-word.md) rejected a nonce, since the audit would hash its own copy each time. Once a day that is cheap.
- The first stored form hashed each chunk's own part of the dictionary, and gained nothing. An own copy takes chunks out of order, so its chunks claim more words than the node's do. The caller now says how much of the dictionary it has.

## The first write

The aim was 0.95 of 0.14.0's time, and it was missed: the runs in turn give 1.0. These are the parts of 7.9 s, at 60 million changes on 32 cores.

| Part | Seconds |
|---|---|
| To the head | 0.12 |
| The replay | 6.5 |
| To the fence | 0.15 |
| Settling the head again; examining it | 0.07; 0.17 |
| The record; the seed; the opening | 0.16; 0.08; 0.14 |
| The replicas' start and the first update | 0.5 |

| Tried | Result |
|---|---|
| No collection until the heap has 384 MiB, in `recover` and a replica (733aeb72) | On 8 cores and 3 million changes, 2.66 s against 2.88, by medians of five. On 32 cores it saves about 0.05 s. Kept. |
| Growing the table of open files at the start | 2.66 s with and without. Not kept. |
| No own copy | On a stalling host, 13.0, 12.0 and 11.6 s against 12.5, 12.0 and 11.0, and the stop doubles. |
| `--fence-anyway`, in those runs | 11.2, 10.0 and 9.5 s, but writes stop for all of it. |

The second look at the head takes 3%, and its answers are what the record rests on. The room is in the replay: a profile shows 24 to 27 of 32 cores busy, and never more than 20.5 of them scanning. That is about the number of scanners that do not give way to the shards (`givesWay`), so the others may be waiting even while the shards are idle. [That was a symptom](first-write.md).
