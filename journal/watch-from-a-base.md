# A member's whole history, from a base

`watch --from 0` and a first watch read the whole log, since [a replica can leave entries out](telling.md#what-a-replica-can-leave-out) of a history. At 600 million changes that is 65 GB for each member, and every member wants it on the day of a recovery. The aim was 10 MB and 2 kB a change, and at best 2 MB and 1.3 kB.

## The design

The watch itself is unchanged. Its feed is given an *extract*, which stands in for the base's entries, and has all that the holder's filter could take of them:

| Entries | From | Complete on the word of |
|---|---|---|
| Those that name the holder | Any replica's index, each with a proof | The trustees' count |
| Invalid changes at its numbers | The carry | The trustees |
| Others' valid changes at numbers that it watches and did not hold | A replica's history of those numbers, for those entries only | That replica, and the watch says so |
| Chunks of the import with its assignments | The same | The same |

The third row is all that is left because a valid change names whoever holds its numbers. The holder's own entries and the carry's verdicts on them say exactly what it held and when.

A proof in any later tree begins with the path to a complete subtree of the base's tree. So entries are checked against the base's edge alone, and no replica's checkpoint need be fetched or verified. The edge is proven once, against a cosigned checkpoint.

If the entries fall short of the count, each replica is asked alone. Then the whole log is read, which fails if the mirrors withhold it too.

## Does the format suffice?

It does, but the count is not quite what an index serves. An index also has changes whose operation their epoch lacks, and a follower may have entries that were given up. Either could have made up for an entry that was left out, so neither is counted.

Three things cannot be proven from it, and the watch names each where it could matter:

- What others did with sold or stolen numbers.
- The statuses of imported assignments. A chunk of records names no holder, and counting it for one would take the state.
- Changes of an operation that the epoch lacks, which the carry has only as malformed. Counting them would let a later release's decoder alter an old base.

## Options

| For | Option | Outcome |
|---|---|---|
| Sold numbers | Follow each buyer's counted list | Not built. It is proven, but the mean holder has 20,000 entries at full size, or about 26 MB for each buyer and each resale. With a budget, a thief would only have to pad its list. |
| | The history of those numbers | Chosen: the same events, at their own cost. `--whole-log` proves them. |
| Pages | JSON, as `history` reads it | Each entry has a proof in base64, and two neighbouring verdicts with theirs. The like for verdicts took 2.5 kB an entry. |
| | The mirrors' binary page, served by replicas too | Chosen: 1.1 kB an event. Mirrors answer only signed requests, and that stays. |
| Imported statuses | Mark every change to a country | Safe, but other events than the whole log's |
| | The registry's present list | Other events too: it has today's statuses |
| | The history of its imported ranges, within the import | Chosen |

## Measured

[Figures](figures.md#watching-in-0160) has the history and the table. Five holders' outputs were the same, byte for byte, as from the whole log. Beyond 1.6 MB, an event took 1.0 to 1.3 kB. At 600 million changes a proof has seven more hashes, so expect 0.2 kB more. That size, and many members at once, [came later](many-members-at-once.md).

| Change, by itself | Before | After |
|---|---|---|
| The extract: the victim's `--from 0` | 1,395 MB | 22.3 MB |
| Compressing the entries that a recovery set aside: the same | 22.3 MB | 13.0 MB |
| That, and no second watch while the extract is made: its first watch | 36.1 MB | 12.0 MB |

Two things were not foreseen. A watch that began seconds after the recovery took an older base and pulled 125 MB, since the trustees were still sending the state's pieces. They now send the count and the carry first; that gain was not measured. And reading the log took about 185 bytes an entry, where it is stored in 102. The likely cause is that the feed asks a second mirror after a second, even if the first is delivering. [That was so, and most of it is mended](many-members-at-once.md#the-tail), and the pages above have since given way to excerpts.

The random test found one bug: a holder that never existed has no count, and the forgeries that name it were taken for a false base.

An attack found two more:

- **Retired trustees could hide a sale, with status 0.** A checkpoint shows its epoch to be the newest for an hour, and the watch took that checkpoint from a replica. So for an hour after a record had replaced the trustees, a replica that hid it made their false base count, although the watch then followed the mirrors into the new epoch. It now asks the mirrors for their epochs as it asks for their vouches. No vouch counts unless most of them have shown one, since a lone answer may be the liar's. What remains is the moment in which an honest mirror has yet to hear of the record, while the other honest one is silent. Demanding a checkpoint of the last 30 s would instead have sent every member to the whole log during a fence.
- **A binary page of 4 MiB allocated 498 MiB,** as 1.4 million empty entries, in a watch or in a replica that asked a hostile mirror. The parser now refuses more than a page's limit. The watch's peak fell from 413 to 51 MB.

## What served the long first read

Three things were first kept, since a registry with no base still has the whole read, and a tail can be 2.5 GB. They went a release later. The test for each was whether some member would get a wrong alert without it, or miss one.

| What went | Why it had been kept | What the tests showed |
|---|---|---|
| The second watch, which reported on the replicas' word while the first checked the contacts | Alarms wait for the read | They are late, and none is lost: a sale, a forged edit and a recovery during the read all come afterwards, in order. The second watch had itself passed that forged edit, and corrected that later. |
| The keys in positions of 0.6.0 and 0.7.0 | A resumed watch would count a key that a stolen one had added | So does an unbroken watch, which puts the addition to the member. Every attack on those positions that has a test is still flagged, by the check against the holder's past. |
| `--believe-history` | The only quick start without a base | It was the one switch that skipped a check. It is still accepted, and does nothing. |

The plain removal did give wrong alerts. If a key had been replaced since an old position, the watch counted neither the old key nor the new one, and flagged all of the member's own changes. A watch that is stopped during its check had the same problem, and already took the keys from the past. Old positions now go that way too.

The price is time. A first watch reports nothing until it has read the tail: at 15 Mbit/s up to 22 minutes, or nine hours at 600 million changes if the trustees have never sat. It says so at its start. A position of 0.7.0 now needs a replica, once.
