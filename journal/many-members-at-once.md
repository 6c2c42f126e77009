# Many members' histories at once

After a recovery every member wants all that ever concerned it. The aim was 1,000 members in 8 minutes, at 60 million changes, while updates keep a p99 of under 2 s. It had never been run, so `bench incident --board --members` came first. [Figures](figures.md#many-members-in-0170) has the result.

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

Each is one run on an overloaded machine, whose pauses look like a mirror's. That was the guess for the 23% that was still too much, and it was wrong. The race was innocent:

- The chunks' reader did not measure its link, as a trustee's does. It asked for four chunks at once, and gave each 10 s. At 15 Mbit/s they take longer, so it threw them away, blamed the mirror, and read tiles, which are twice the size.
- It pulled each chunk's hints, 8% more, and never used them.

| The first 4.2 million entries of the full-size log, stored in 345 MB, at 15 Mbit/s | Pulled | Time |
|---|---|---|
| 0.17.0 | 451 MB | 260 s |
| 047ebada | 360 MB | 196 s |

The two ran side by side, once. The hints are 29 MB of that by their size, and the timeouts the rest.

## While the new replicas fetch the log

A new replica gave no excerpt until it had copied the log, which at full size takes nine minutes at 1 Gbit/s, and 86 at 100 Mbit/s. Members waited through just the time in which they ask.

| Option | For and against |
|---|---|
| The replica relays a mirror's reply | Earlier watches gain too. But each reader takes one of the 2,048 connections that a mirror allows the leader's address, and two mirrors' streams come in different orders, so the replica could not compare them. |
| The replica fetches only the blocks that are wanted | A block is 200 kB for each entry. A few members want them all. |
| **Mirrors run the sweep too** | Chosen. They have the log and its filters already, and give anyone the whole log anyway. Writes wait for them, so a watch asks them only after every replica has refused or dragged. |

One mirror may be the intruder's. For the holder's own entries the trustees' count catches it. For the rest, another node searches the same chunks again. It sends only indexes, about 3 bytes each, unless it has found one that the watch lacks. To take the entries twice would have doubled the bytes, to about the limit of 2 kB a change.

The first version still had each node asked alone once a count fell short. Its test showed that one lying mirror could then make a watch wait out a replica that was fetching: 48 minutes at full size. Now whoever can searches again what each node gave.

These are on the full-size log, up to a base of 676 million entries, at 15 Mbit/s and 80 ms. The registry had not been recovered, so a proxy refused the replica's excerpts, and each watch was stopped at the tail. The machine was overloaded, and all the nodes together got 2 to 5 cores.

| Holder | Changes | From | Pulled | Time |
|---|---|---|---|---|
| A bystander | 9,234 | A replica with the log, by 0.17.0's watch | 9.3 MB | 32 s |
| | 9,234 | Two mirrors | 9.4 MB | 76 s |
| A busier one | 38,916 | Two mirrors | 30.7 MB | 158 s |
| A quiet one | 145 | Two mirrors | 1.4 MB | 30 s |
| The victim, before its theft | 646 | Two mirrors | 2.0 MB | 8 s |

The last three ran at once. Alone, the bystander costs a node 34 s of one core, and the busier one 126, nearly all to read and parse the blocks that the filters allow.

**Thirty members at once did not finish.** Between them they want nearly every block, so each of a list's three rounds reads all 64 GB. The two mirrors had about two cores each, and after five minutes one member was done. A round takes about 500 core-seconds, or a minute on a quarter of 32 cores, but that is arithmetic.

## Strangers

128 addresses could take all 2,048 places, and one rider who asked for every number cost each visit over half a second.

- **Places.** A full sweep takes one from the address that has the most. So the limit of 16 for an address went, which had also held all the members behind a proxy to 16. An IPv6 /48 counts as one address.
- **Work.** Each visit has about 100 ms of work to give, in equal parts to the addresses that can use it. One that is in debt sits out. A round therefore takes at most about three times as long as reading the log, whoever rides. Work is counted and not timed, so the test is exact.

To let the lightest rider set the pace was considered. A crowd would then never share a chunk, since somebody always wants almost nothing.

With 2,048 riders from 128 addresses, each asking for all of IPv4 and reading at once, the bystander's list took 644 s in place of 32, and was the same. The replica had about four cores. A stranger with thousands of addresses can still fill the places, as it can flood any other call.

## The updates that failed

One run of 1,000 members had 179 updates fail, and kept no reason. With 200 members on 3 million changes and a starved machine, 2,127 failed within 11 s: the leader had 20 of the 25 votes that it needs, and refused writes, as it should. Members ask the witnesses nothing. They only shared their cores, and just three of those could be late, since twelve are down.

The drill now gives its crowd the lowest priority. Two such runs then had no failure in 17,340 and 18,693 updates, though the machine was also less busy. That the first run had the same cause is likely, and not proven. The drill may also have run out of descriptors: 200 members took 13,000 at their peak.

## What it costs

- **Strangers can keep a quarter of a mirror's cores busy,** as they can a replica's.
- **Two mirrors take a third round,** to check each other.
- **A watch of 0.17.0 asks no mirror,** and a replica of 0.16.0 gives no excerpt.

## What is left

- 998 finished in 403 s, and two did not, so the aim is missed. No design gets the busiest through 15 Mbit/s in 8 minutes with proofs. Its signatures alone take 6 minutes, and its entries as the log stores them 9. The other would need about 11 as the parts are now.
- The victim's watch took a round trip for the cause of each undone change. Fetching those together took its list of 5,398 from 43 and 46 s to 25, of which about 2 s are a shorter tail. What takes the 25 was not traced.
- The drill's members share 24 cores, which real ones do not.

## Looked at again, for 0.20.0

0.18.0 once finished only 803 of the 1,000. **The cause is not established.** What follows is from 40 or 50 members of 150 holders, on 3 million changes, which gives each chunk about the same load. The machine was busy, so only processor time counts.

| Guess | Finding |
|---|---|
| The watch became slower. | No. For the same 1.9 million changes, 0.17.0's took 68.6 s and 0.19.0's 69.3. |
| The shares of work make the sweep go round more often. | A little. With eight times the work allowed a visit, it made 307 and 480 visits to 54 chunks, in turn with 499 and 470. The replica took 53 and 57 s, in turn with 64 and 60. That was left alone. |
| Mirrors now sweep too, and starve the drill's members. | Not tested. Three nodes can take 24 of the 32 cores for as long as anybody rides, and the members have the lowest priority. By the figure above they need 3,300 s, so they cannot finish on 7 cores. |

| Where the time goes | |
|---|---|
| A member's 36 µs for a change | Fetching and proving 18%; the base's carry 12%; printing 14%; signatures that were checked alone 8% |
| A replica's 17 µs | Reading and indexing chunks 45%; proofs 16%, nearly all to hash the tiles a second time; compression 6% |
| The victim's 23 s | 170 round trips in turn, each for 32 of its undone changes: 14 s at 80 ms. That is left. |

Two things were mended. Each verdict of a carry cleared a buffer of 64 KiB, and a change with two signatures was left out of the batches. Together they took the members' 69.3 s to 60.6, in one run each.

The thousand then ran once on a quiet machine, with 1f2367f9 and some counters, and were stopped at 420 s. 962 had finished, half of them by 175 s, and no finished list was wrong. At least one watch ended with an error.
Of 84,049 updates, 2,241 failed, the first since the drill itself had used up its 20,000 descriptors. That probably caused the earlier 179 too.
Five of the slowest members had pulled 520 to 710 MB, so they seem to have fallen back on the whole log, perhaps as the drill's relays failed. In the first 25 s the mirrors took 20 cores and the replica 9.5, which left the members 5.
That supports starvation as the cause of the 803, and does not prove it. The drill must need fewer descriptors before this run can judge the product.
