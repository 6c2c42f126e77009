# The dense cache

## Problem

The slowest trustee's link was [busy for 97% of the incident](where-the-time-goes.md#the-full-size), so only fewer bytes could shorten it. [The dense coding](dense-coding.md) gives those, but takes a mirror most of a minute for each 2^23 entries. So it cannot be made on demand, and a stranger must not be able to ask for it. It was to stay only if a tenth of the full size gained 10%, with caches that the real mirrors had made.

## Design

These were chosen by argument. Only the chosen column was built, except that a first trial had the caches made beforehand.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a mirror code? | The log from its oldest whole base on, at most 2^26 entries back, and those bases' states. | The newest 2^26 entries always. A registry without bases reads its whole log, and would gain 2% at full size for 6 GB at each mirror. |
| Which chunks share a prelude? | A stride. In the last stride, a segment, and the last segment is coded again as it grows. | Whole segments only. That leaves up to 100 MB in the stored form, or 3% of a tenth. |
| How is a form found? | A list for each stride or base names files by their hashes. | One file for each chunk's hash. That costs a round trip for each absent chunk, gives no length by which to pace, and cannot tell a false transfer from a false coding. |
| Which form is taken? | One that two mirrors list, or that of the only one that answers. The coding is deterministic. | The shortest. A liar could be shortest by a byte, and then trickle, or change its prelude for each chunk. |
| Where does a decoded chunk go? | Into the own copy, just before the usual search, which finds it there. | Straight to the reader, as that mirror's chunk. A recovery would then believe that a mirror holds what only its cache has, and leave it out of the seed. |
| Who is blamed? | The mirror whose bytes differ from the true file, for a day, and only for dense forms. The mark and the preludes are on disk, so a killed check learns neither again. | Blame for its log too. A rotten cache says nothing of that. |
| When is a link narrow? | Until it, or one download, has lately reached 150 Mbit/s. | After 3 s below that, as for hints. Each new link would begin with three stored chunks and their dictionary. |

A mirror keeps a form only if it is shorter than the stored one, and a group only if that pays for its prelude. It codes on a quarter of its cores, four at most, and deletes the oldest groups to leave 2 GiB free.

## A tenth

`generate --attack board --changes 60000000 --records 400000 --holders 3000`, then `bench incident --board --link-copies --sittings 2`. Old is 6c9cd926 and new is 7a5810b6. They ran side by side on a quiet machine, on 16 cores each, and changed sides for each run. These are all the runs, and none had a wrong verdict among its 5,470.

| | Old | New |
|---|---|---|
| To the first update, s | 361, 368, 360 | **304, 348, 307** |
| The limit, s | 295 | 235 |
| Slowest trustee: MB pulled | 602, 619, 606 | 492, 574, 502 |
| Its CPU s | 75, 70, 71 | 101, 99, 98 |
| Its peak MiB | 1,423, 1,399, 1,392 | 1,555, 1,632, 1,626 |
| Writes stopped, s | 8.6, 8.3, 7.9 | 8.5, 8.9, 7.7 |
| The slowest 1% of updates, ms | 228, 229, 228 | 229, 230, 231 |
| A sitting at 15 Mbit/s, s | 239, 240, 240 | 203, 203, 202 |
| Its MB pulled | 304, 304, 303 | 235, 235, 235 |
| Making the caches before the clock, s | | 33, 31, 34 |
| For each mirror: CPU s; MB | | 94, 90, 98; 482 |

The median gains 15%, so the coding stays. The worst pair gains 5%, which is explained below.

One more pair had all links at 100 to 140 Mbit/s, and a spare. Writes stopped for 56.8 s and 51.1 s, while the spare pulled 570 and 459 MB. The sitting at 100 Mbit/s took 67 and 63 s. So near the threshold the gain is small, and the decoding costs nothing.

The updates show only what it costs to keep a cache up to date. Cosigning was not timed while a mirror made a whole cache, or at the peak rate of writes.

## The run that pulled 80 MB more

The first guess was a needless return to the stored form. Reading the code found two, and a test shows each (3383232c):

- A liar finished a download that an honest mirror had begun. The liar alone was asked again and barred, and then all the lists were set aside for a minute.
- Lists got 2 s, which a full link can take. They now get 2 s from the first that comes.

Neither explains that run well, since its CPU time did not fall as it would have with less to decode. A smaller run, with a build that logged each download, then had another trustee pull 95 MB more, all during its replay. `--link-copies` had just replaced a finished segment of its own copy by the mirrors' file, which has the chunks in another order. The replay still held the old index, took the chunks for damaged, and fetched them again. A reader now checks the header of its own segment for each chunk (4e9d4b8f).

That costs a segment, so it fits the 80 MB. But the tenth's logs were not kept, and the tenth was not run again.

## What is left

- A reader with no room in its own copy gets the stored form, as does a scan.
- Two mirrors whose releases code differently do not agree, so an upgrade may switch the dense form off for a while.
- A stride that has just been completed has no dense form until it is coded again as a whole.
- The chunk in which a base ends came in the stored form in both logged runs.

Wrong guesses:

- Each group was first coded on all the workers, after a survey on one. The survey turned out to take half of the time, so groups now run side by side.
- The sweep first deleted whatever the folder had besides the cache. Once the folder could be a link to another disk, that could have been anything.
