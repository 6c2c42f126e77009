# Many members' histories at once

After a recovery every member wants all that ever concerned it. The aim was 1,000 members in 8 minutes, at 60 million changes, while updates keep a p99 of under 2 s. It had never been run, so `bench incident --board --members` came first. [Figures](../docs/figures.md#many-members) has the result.

## What the load is

The first guess was 20,000 entries a member, which is the mean. It was wrong twice:

- **Holders are far more unequal.** Of 1,000 drawn evenly from 3,000, the median lists 37,661 changes, a tenth under 1,100, ten over a million, and one 10.8 million. That is 93 million in all, more than the log has.
- **Most of a small member's list is not its own.** The median holder is named by about 1,000 entries, and takes part in 260 sales. The rest of its list is others' changes to numbers that it once held. Each such range was a search of its own, with at least one round trip.

A replica spent 700 µs on each entry that it gave, to read and hash the 2,048 of its block, and then its tile again for the proof. That makes 18 core-hours for these members, by arithmetic. A holder with over 650,000 entries did not fit in the watch's memory, and read the whole log.

## Options

Only the last was built. The others' figures are arithmetic.

| Option | For and against |
|---|---|
| Decode less of each block | About 200 µs an entry, since a column is one compressed frame. At full size it still reads 200 kB of disk for each entry. |
| A second copy of the log, by holder | No search, but 500 bytes an entry with its part of the proof: 300 GB on each replica. Sold numbers would need a third, by range. |
| A cache of decoded chunks | Members drift apart as their links differ, and then share nothing. |
| One pass for all who wait, in the old pages | The pass has moved on by the time that a member asks for its next page. So it takes as many passes as the longest list has pages. |
| **One pass that goes round, and a stream in any order** | Chosen. A member gets on wherever the pass is, sits out the chunks for which its link leaves no room, and takes those on a later round. Nobody waits for the slowest, and the replica keeps little for each. |

A watch has to hold its entries anyway until their count is complete, so their order costs it nothing. One request now has all its ranges, and a list takes two rounds: one for the holder, and one for the numbers that those entries name.

## What each change gains

| Change, by itself | Before | After |
|---|---|---|
| The sweep: a replica's processor time for an entry, with 1,000 riders on 100 chunks | 700 µs | 9 µs |
| One proof for a part, and compression: bytes for an entry of those riders | 1,110 | 303 |
| The entries wait on disk: the longest list that needs no whole log | 650,000 | 16 million |

Checking signatures in batches was not measured by itself. The times are of single runs on a busy machine. The sweep's profile is flat: proofs 26%, compression 22%, matching 20%, reading 13%.

## The tail

Entries after the base cost 185 bytes each. The watch asked a second mirror after one second, and a third after five, although the first was filling the link. Never to ask would let one mirror drag for ever, and a fixed rate that counts as enough would let it drag at that rate. So the watch counts each source's bytes. It tries a second beside a steady one only now and then, and stops that after 3 s unless it is quicker. A source gets that credit only for as many bytes as an honest one needs, since junk also fills a link.

The first version judged only the source that began first. When that was silent, the second and third fetched everything twice, which the test with a simulated link showed at once.

The second passed that test, and on a real link still pulled a third too much. It held a source to half its best rate even beside a rival, with which it had to share the link, and so never stopped that rival. The simulation had missed it, since there a rival took its half at once.

| `--whole-log` on 7.1 million entries, stored in 706 MB, at 15 Mbit/s | Pulled |
|---|---|
| A second mirror after one second | 2,120 MB, and stopped unfinished after 22 minutes |
| The second version | 932 MB |
| Now | 866 MB |
| From one mirror, on a quick link | 705 MB |

Each is one run on an overloaded machine, whose pauses look like a mirror's. That may explain the 23% that is still too much, against under 5% in the simulation, but it was not traced.

## What it costs

- **A new replica gives no excerpt until it has the log.** The pages came through the mirrors, 8 at a time, which served one member and no crowd. The sweep passes over what is absent, and the watch waits at each replica for 4 µs an entry of the log: 5 minutes here, and 48 at full size, against 9 hours for the whole log. `history` still asks the mirrors.
- **A replica of 0.16.0 gives none,** and a watch that finds no other reads the whole log.
- **Strangers can slow the sweep,** or fill its 2,048 places from 128 addresses. It keeps to a quarter of the cores and about 400 MB whatever they do, and members then wait, or read the log.

## What is left

- 998 finished in 403 s, and two did not, so the aim is missed. No design gets the busiest through 15 Mbit/s in 8 minutes with proofs. Its signatures alone take 6 minutes, and its entries as the log stores them 9. The other would need about 11 as the parts are now.
- One of two runs had 179 updates fail. Their cause was not recorded, and the other run had none.
- The victim's watch asks for the cause of each undone change in a round trip of its own.
- The drill's members share 24 cores, which real ones do not.
