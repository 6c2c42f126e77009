# An attack on the mirrors' excerpts, before 0.18.0

A model that wrote none of [them](many-members-at-once.md) tried them on the real programs: one replica, four witnesses and three mirrors, with 1.06 million entries and a vouched base. All shared four cores of an overloaded machine. Each figure is one run. Two mirrors were flooded while 50 updates a second were sent for 8 s.

## Found and fixed

All four show only behind a proxy, here nginx 1.22.

| What | Before | After |
|---|---|---|
| **2,300 readers who take nothing stopped writes.** A mirror allows an address 2,048 connections, and the sweep had as many places. The leader comes from the proxy's address too. Excerpts now get half. | 0 of 400 updates saved | All saved, the slowest in 238 ms |
| nginx [spooled the replies](bugs/nginx-spools-and-holds-back-excerpts.md) of eight such readers to its disk | About 320 MB in 18 s | None |
| Asking in HTTP/1.0, its default, it held back keep-alives. A watch gives up after 10 to 20 s of silence. | 15 s of silence | 2 s |
| Twenty greedy readers kept a later one waiting, since the oldest used up all that their address had earned. The least served now goes first. | 20 s, which is until they left | 1.6 s |

As many idle readers of tiles stopped nothing, since nginx takes a tile whole and frees the connection. `-race` also found a test whose parallel scenes shared a variable.

Two guesses were wrong. The nginx of the manual, which asks in HTTP/1.1, did pass keep-alives. And to allocate a request's wants at once did not lower the peak of memory, so that was taken out again.

## Tried, and sound

| Straight at the mirrors | Slowest update, ms | A mirror's peak, MB |
|---|---|---|
| No flood | 209 | 188 |
| 200 readers of everything | 216 | 205 |
| 2,000 who read nothing | 205 | 253 |
| 300 requests of 16,384 holders | 383, 279 | 665, 900 |
| 100 requests of 16,384 times all of IPv4 | 212, 241 | 821, 853 |
| 10,000 cancelled requests a second | 226 | 780, left from the row above |
| Empty requests; damaged ones | 264; 206 | 168; 262 |
| Tiles, for comparison | 504 | 158 |

With `GOMEMLIMIT=400MiB` the two largest took 405 and 433 MB. A mirror with 500 idle readers stopped in 0.6 s. A test now shows that one searches around holes, and refuses a branch that a recovery gave up.

Some 35 first watches each listed what `--whole-log` does. Their replica or a mirror, or both, gave nothing, dropped every second part, altered proofs, invented indexes, gave one entry's span at a time, refused, or sent only keep-alives. Two mirrors were also of 0.17.0 and 0.14.0, and so was the watch. With a single mirror to search, it read the whole log and said why.

## What is left

- **A replica that sends only keep-alives costs 30 s in each search,** since each asks the replicas first again. With such a mirror too, a list took 121 s in place of 1.
- **Behind a proxy one stranger can hold all 1,024 places,** since no forwarded address is believed. Members then wait, or read the whole log.
- **Large requests crowd each other out at a mirror.** A body counts against 32 MiB until its reply ends, so about 50 of the largest fit.
- **Idle connections raise a replica's peak,** now that [stacks pace the collector](thousand-witnesses.md#pacing-the-collector-by-the-stacks). With 8,000 and 3,000 updates a second it was 973 MB, against 490 for 0.17.0. The rise is bounded, and under `GOMEMLIMIT=400MiB` the peak was 423 MB. Neither the manual nor the units name a size.
- The page, a mirror that rewinds during a reply, and one that is fetching its seed were only read.
