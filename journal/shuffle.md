# What workers send one another

## Problem

[The third design of workers](workers.md) was twice as fast as one machine with 5 workers and 3.6 times with 16, and took 47 s for 600 million changes on 32.
The aims were 3 times, 6 times and 25 s. We had blamed the coordinator's holdings and the shards' effects. Samples of every machine each half second, and a
trace of every span, showed something else: with 16 workers the cores were busy for 2 to 3 s, and then idle for 7.

Times here are seconds of replay for 100 million changes, on separate 8-core machines, with each segment on one worker's disk. One such machine takes 25 to 29.
At any moment 2 to 4 machines of 17 lost up to half their cores to other tenants, so runs of one build differ by a third. Every run had no wrong verdict.

## Roofline

Plain TCP on those machines, through their tunnels:

| | MB/s a machine | Longest stall |
|---|---|---|
| All to all, 15 fetches of 1 MiB at once | 296; the slowest machine 80 to 125 | 0.2 s |
| Only 4 at once; only 2 | 158; 89 | 0.2 s |
| 15 fetches of 4 MiB; 45 of them | 288; 294 | 0.5 s; 1.25 s |
| 15 of 4 MiB, with socket buffers of 256 KiB | 284 | 0.13 s |
| One pair of machines: one connection; any number | 60 to 220; twice that | |
| Into or out of one machine, with 16 others | 570 to 600 | |

Pacing, and CUBIC in place of BBR, gained nothing. Sending and receiving a byte costs about 10 ns of the machine's cores, and the first touch of a byte of memory 4 more.
A worker's own work is about 2 µs a change. So at 59 bytes a change the slowest link needs 4.7 s with 16 workers, where the cores need under 2.

## What to send

| Bytes a change, for 48 shards | Tuples | Fields | Words | In all | ns to compress and expand |
|---|---|---|---|---|---|
| **First design: everything** (2032cc8) | 17.2 | 38.9 | 3.5 | 60 | |
| With Huffman coding | 14.7 | 26.8 | 3.5 | 45 | 180 |
| With S2 | 15.5 | 22.7 | 3.5 | 42 | 230 |
| With Zstandard | 13.2 | 16.2 | 3.5 | 33 | 640 |
| **Second design: placeholders for values** (34d326c, kept) | 17.2 | 2.3, and 0.9 at the end | 3.5 | 24 | about 100, hashing included |

The compressors were timed on one segment on a busy machine, where the scan took 1,560 ns. Each costs about what its bytes save, so none was built in.

Nearly every value is overwritten, and the rules read only a value's length. So a value stays with the worker that scanned it. The shard gets its length, and makes a placeholder that
says where it is. Skips and final records have theirs filled in, with one call to each worker. Our first thought was to fetch a value whenever the rules came to read its record.
That is a round trip in the shard's one goroutine some 300 times at full size, and without bound in a bad log. Placeholders of the true length pass through the rules, so nothing waits.

Two things could have made it wrong:

- The rules join neighbouring pieces of a record whose bytes are equal. Two changes with one stamp and one value leave pieces that are equal but for their placeholders.
  So records were joined again once they were filled, which [was not enough](bugs/workers-void-a-change-for-unjoined-pieces.md). `TestWorkersJoinPiecesThatTwoChangesWroteAlike` fails without that.
- A second scan of a span can lay its values out differently, if it reads the entries in another form. So a shard asks by the SHA-256 of the values that its placeholders came from.
  If that differs the shard fails, and is rebuilt.

The price is that every span's holder is needed until the end. A lost worker's spans were scanned again anyway, to rebuild its shards.

Giving each worker a stretch of time, and sending only what its stretch leaves, was not built. It needs all earlier holdings before it can start, a second statement of the rules
for a record whose past is unknown, and a copy laid out in runs.

## Who leads

The coordinator used to call each shard for each span once its effects were known, and the shard then fetched it. So all shards turned to one worker at once, late, and
advanced at the pace of round trips. Now the coordinator sends every worker the same few hundred bytes of news, and shards fetch each span as soon as it is scanned (c2e091d).
A shard lives for one call, which also removed the code for a span that is applied twice or out of turn.

## Borrowing

That alone gained nothing, and nor did the smaller batches at first. In every slow run one span held up the holdings for 2 to 5 s, and it was always one that a worker had
taken from another's disk to help. A stored segment is 110 MB. One pair of machines took 2.5 to 4.5 s over it, and delayed that pair's batches, where its owner needed 1 s.
Worse, idle workers at the end each repeated a slow owner's spans, through its slow link. We had assumed that stealing work can only help.

A worker now borrows only spans that their owners, at their pace so far, would not reach in the time that borrowing takes (c573b99). The same rule has three full workers
scan their own earliest spans while empty ones take later ones. The limit on what a disk lends had not worked in our runs, since a worker with two sources counted as two owners.

## Each step

| Build | 5 workers | 16 workers |
|---|---|---|
| Before (af5e680) | 13.5, 17.6 | 7.6, 8.0, 9.2; 12.5 on the day of the rest |
| News, and fetching at once, 4 at a time (a439f8e) | 16.4, 11.6 | 13.8, 9.9, 12.2 |
| And 20 at a time in 256 KiB each, TLS records joined, reserved memory kept (2032cc8) | 17.9, 11.9, 9.2 | 6.1, 6.3, 5.2 |
| And placeholders (34d326c, ad19899) | 11.6, 12.0, 8.9, 10.4, 8.9 | 4.8, 5.4, 6.1, 6.5 |
| And the rule for borrowing (c573b99) | 9.0 | 4.5 |

The memory that workers reserved had done nothing: Go's runtime gave it back within a second of the replay's start. The collector now waits until the heap has filled it.

Those runs were confounded by borrowing. So each lever was then undone by itself in the finished build (0729352), and run in turn with it:

| Seconds of replay | 5 workers | 16 workers | 600 million on 32 | Bytes sent a change, with 16 |
|---|---|---|---|---|
| Nothing undone | 7.7, 8.1, 7.0 | 4.4, 3.6, 4.4 | 14.1; just before, 15.2, 15.6, 14.8 | 33 |
| Values are sent, as in the first design | 8.5, 8.6, 8.7 | 4.0, 4.1, 4.0 | 15.7, 15.0 | 61 |
| Nothing undone, later | | 3.6, 3.5 | | |
| TLS records are not joined | | 3.9, 3.9 | | |
| No memory is reserved | | 4.6, and 7.1 with one machine short of cores | | |
| Scanners keep their priority | | 3.8, 3.7 | | |

**Placeholders gain less than the roofline promised:** a tenth with 5 workers, and nothing clear with 16 or 32, where no link was as slow that hour as in the table above.
They were [removed](bugs/engine-workers-certify-a-wrong-state.md) after release 0.11.0, as the cause of wrong states. Until then they were kept for the 5 that an operator is likeliest to have, and because half the bytes leave more room on a bad day. Borrowing was the larger fault.
The build without the limit on socket buffers was made wrongly and never began its replay, so that limit's own gain rests on the plain TCP figures.

## What is left

At 600 million changes on 32 workers (c573b99, 26.0 s in all) the holdings were done after 10.3 s of replay, and the last shard after 14.0. A shard took 6.7 s of a core: 3.6 for
its tuples, 2.75 for the effects, which every shard follows, and 0.4 to unpack. Effects are also 12 of the 35 bytes a change that cross between 32 workers. Numbering
holdings, so that a transfer is one write to an array, would cut both. With scanners at a lower priority the last shard was 0.6 s behind the holdings and not 3.7,
but a borrowed span held up that run's holdings, and it was no quicker (26.9 s).

With 29 empty workers, each of the three full ones has some 250 reads under way. Its batches then wait so long that it is taken for cut off, and its own share is done again:
83 to 97 s, where copying the log once took 73. Admitting only a few dozen reads at a time should mend that, and was not tried.

Holders, holdings, judging and the trie do not spread. [The holdings](holdings.md) take about 4 s of the coordinator's cores, beside a scan of 6 to 9. Judging takes well under a second, unless a million verdicts crowd the end of the log.
Every replica needs the whole trie, so building it in parts would add a second shuffle, by key, and save at most the 2 to 3 s of [building it](finish.md).
