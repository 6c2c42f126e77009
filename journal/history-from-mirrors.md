# History on a new replica

## The problem

A victim's first question after a recovery is `history` of its numbers. A seed has one hash for each chunk, so a new replica refused until it had fetched the whole log, and was slow until it had indexed it.
With 27 GB at 1 Gbit/s the fetch alone takes 3.6 minutes, by arithmetic. The answer must not lengthen the stop of writes or the replay, and no suspect disk's index may be believed.

## Options

Only the last was built. The other figures are arithmetic, from 160 kB of index a chunk.

| Option | For and against |
|---|---|
| Take the suspect replica's index | The intruder then chooses which forgeries a victim sees. |
| Put the affected ranges' entries in the seed | They are known only when the replay ends, so it takes a second pass. One robbed holder with 8% of the changes makes that 16 million entries. |
| Build the filters in the replay, and send them in the seed | It sorts two spans for each change in the replay's hottest stage, and workers would have to do the same. It adds 0.5 GB to the seed at 200 million changes. The entries still have to come from a copy, at a round trip a block. |
| Read through to the mirrors' tiles | Complete, but no quicker than filling the archive. |
| **Mirrors keep the index, and the replica takes the union of a quorum's pages** | Chosen. The recovery does nothing more, and the seed is the same. It serves every range and holder, and a replica whose disk was replaced. |

Each entry is proven against the replica's own tree, so a mirror can only leave entries out. The attacker has at most one mirror, so the union of two is complete. That is the assumption on which the log itself survives.
A recovery cannot complete without a quorum of mirrors, so they are up when it matters.

Two things would have broken it:

- An honest mirror on another branch finds nothing, truthfully. So the question names a root, and a mirror refuses any other.
- A false mirror can answer first, having looked at one entry. A page ends where a quorum has looked, so a history would take a request for each entry. The replica therefore waits 0.3 s more for the others, unless the page is already full or final.

A page from the mirrors counts against its asker's rate as 65,536 entries read, and a mirror searches on at most half its cores.
That bounded too little. With 16 requests at once from each of 140 addresses, a replica held all 2,048 connections that a mirror allows one address, so the leader could open none. 9 of 6,856 requests were answered in time.
A replica now has 8 questions open, and an address 2 of them. The same flood then held 8 connections, and got 57 answers, with `busy` for the rest.

## Figures

10 million changes and 1 million records (`--attack stolen-keys`), a log of 1.2 GB. One replica of 4 cores starts from a seed with no directories among its copies, and reaches three indexed mirrors through one paced link.
Seconds from its first verified lookup until `history` of the stolen block ends. The machine was shared, under a load of about 90. Every run listed the same four entries.

| Link | 0.9.0 | Now |
|---|---|---|
| Loopback | 10.8 | 0.6 |
| 1 Gbit/s and 80 ms, three runs in turn | 24.2, 22.3, 25.5, after 41 to 46 refusals | 1.1, 0.9, 1.0 |
| The same, asked 6 s later, while the archive fills | | 0.5 |
| 100 Mbit/s and 80 ms; 300 ms; asked 6 s later | | 1.3; 2.9 |

A mirror pays 29 MB for that log, or 2.4%. Mirrors first indexed from their start, beside the check of their archive. Three of them would then take 0.75 of a core more from a rehearsal on the same machine.
They now wait for that check, and a generated history comes with the index. A mirror that has none yet reads its log instead.

## What is left

With fewer than two mirrors in reach, a new replica answers as 0.9.0 did. So does a follower, which has no key with which to ask.
Only one that began with `--start-from`, on a log of over a million entries, serves before it has the log.

Release 0.10.0 dropped the expected-failure test, whose scene has no mirror and still fails. It is back. With no copy in reach, only an index in the seed could pass it, which lost above.
Both nodes refuse the whole request, and never end a history early: `TestAHistoryIsRefusedWhereNobodyCanSearchAllOfTheLog`. The refusal used to blame an erasure first, and now names its cause.

## The search at release 0.14.0

Where a replica lacks the entries or their index, it asks all [mirrors](../internal/node/mirror/doc.go) to search. It proves each entry against its own tree,
and gives all that any of them found, down to where a quorum of them, and at least two, have looked. So one false mirror hides nothing, and `history` works as soon as a recovered replica serves.
If too few answer within 5 s, the replica reads its own disk and any directory among its seed's `copies`. That is slow, and it refuses what it has not fetched yet.
A replica asks for 8 pages at once, 2 for each address, and answers `busy` if too many wait.
