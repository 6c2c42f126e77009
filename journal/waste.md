# What the slowest trustee wastes, and what silent nodes cost

## The problem

At full size the trustee at 15 Mbit/s [pulled 5,102 MB](where-the-time-goes.md#the-full-size-through-the-mailbox) where 4,803 would do, and its link stood idle for over a minute. Writes stopped for 22 s, and nobody had traced why.

A build that logged every request ran `bench incident --board --sittings 2` on 4 million changes and 40,000 records, once with `--ruling-from-start`. The drill's dead nodes refuse connections, which costs nobody a wait. So a second build held each failed request open, as if those 12 witnesses and the mirror had lost their power. All runs shared 32 cores with other work, under a load of 40 to 170.

## What the trustee pulled

Release 0.19.0, in one run: 85.9 MB, where 38.8 are needed.

| What | MB | Does it grow? |
|---|---|---|
| The three chunks that were under way at the kill, one of them the liar's | 17.2 | No |
| A chunk that two readers both fetched | 5.5 | No. Up to four can be. |
| The last, partial chunks, as tiles of 140 bytes an entry where a chunk has 85 | 11.3, of which about 7 are needed | No |
| The witnesses' dates | 5.5 | Slowly |
| Statuses, mostly to see whether the epoch has ended | 2.3 | With the time: 170 kB every 15 s |
| The mailbox's listings | 0.5 | With the time: 7 kB a second |
| Hints, until the link is seen to be narrow | 1.4 | No |

Over the whole log, chunks took 433 MB where 402 are needed, and all of that was the liar's first chunks in each reading, and the kill. So no waste goes with the number of chunks. **These items explain about 120 of the full size's 300 MB. The rest was not found,** since no run of that size was traced.

## Changes

| Change | Gain by itself |
|---|---|
| The look for the epoch's end asks for later records, and not for statuses. | All statuses took 2.6, 2.5 and 2.4 MB, from 3.2, 3.4 and 3.4. By arithmetic, 30 MB at full size. |
| Progress is posted at pauses that double from 5 s to 30, until there is news. | Listings took 0.33, 0.32 and 0.33 MB, from 0.42, 0.47 and 0.47. An hour has about 120 posts, from 720: by arithmetic, 15 MB at full size. |
| Sources that opened beside a stock-up look at the own copy again. | One to four chunks, when the ruling comes in mid-download. |
| A trustee and `recover` remember which mirror has sent a false chunk. | In its test, one false chunk in four readings. |
| A check starts from the base that it has begun to fetch, and not only if it has half. | Up to half a base. Not measured. |
| A stock-up leaves the first chunk of each segment until last. | 10 to 13 s: see below. |
| A cosigner that has let a grace run out gets none for a minute, and the dates wait for no witness that is not up. | With 13 silent nodes, writes stopped for **7.9, 9.0 and 7.1 s, from 11.3, 10.3 and 12.2.** |
| The questions about the own copy go to a second node after 2.5 s. | Beside a silent mirror an audit takes 3.0 s, from 15.5. |

The rows with three figures are from runs of 7a5810b6 and d79f3b70 in turn, with silent nodes. Those commits differ in other work too, so each row goes by its own requests or phase. No verdict was wrong. **Their totals show no gain in bytes:** 55, 65 and 69 MB, from 67, 60 and 60. At this size it decides more whether two chunks are kept just before the kill, or lost just after their last byte.

### The link's idle minute

A stock-up goes backwards, and a replay forwards. So the link was done when the replay reached the stocked part, and stood idle while that was checked. With every sixteenth chunk left, the replay's own reading ahead keeps it busy.

A program that calls `replay` read 16 million changes on 4 cores. The own copy had all but 17 chunks, which took the link 50.7 s at 15 Mbit/s and 300 ms. Both cases ran side by side, to the same root.

| The chunks that are lacking | Seconds |
|---|---|
| The oldest | 72.3, 65.8, 68.1 |
| The first of each segment | 60.5, 55.9, 54.9 |

At full size twice as many entries are stocked. That was not timed by itself.

| Option that lost | Why |
|---|---|
| Leave the newest chunks, and fetch them beside the replay | It needs a second downloader, which must not meet the first, and a guess at how many. |
| Check the stocked entries' signatures during the download | It needs a new kind of saved progress, which a verdict would rest on. |

### Remembering who is silent

[This option lost once](frozen-cosigners.md#options-that-lost), when the waits were of 20 s. What was left is a dozen polls in a row, at half a second each. A silent cosigner is still asked each time, any reply restores its grace, and a poll that lacks its quorum, or wants every answer, waits as before.

## The stop of 22 s was probably no silent node

With dead nodes the trace shows no fixed wait, before the fence or after. But that run's operator kept 50 GB of a log of 64, where the run by files, which stopped for 16 s, kept all. For each chunk that its copy lacks, [a mirror must hash that chunk](what-a-check-fetches.md#an-operator-with-no-room), once before the fence and once after. Those are the two steps that took 14.9 and 14.0 s.

With the copy bounded to 100 MB the small history shows both rounds of questions, at 0.9 and 0.6 s. The full size was not run both ways. The copy takes the whole log only if its disk has 179 bytes free for each entry, which is 118 GB at full size.

Skipping the second round would let an intruder destroy old entries between the two, with no word in the record. So it stays.

## Losses of power

| Was | Now |
|---|---|
| The answers that stand in for chunks were never synced, so a loss of power could cost their download while writes were stopped. | They are synced when a reading ends. This was not tried with a real loss of power. |
| A first audit had no waypoint before three quarters of the log. | It [stops over](stopovers.md) every two minutes. One early pause shows the pace, so a short audit saves nothing. |
| `recover --wait` exited at a missing quorum. | Once it has waited for signatures, or writes are stopped, it says what is lacking and runs again. |
| It exited if a new replica was away. | It offers the seed for ten minutes while half or more lack it. The others catch up from their peers. |
| `verify --log` and `backup --from` ended at a break of 0.1 s. | A request to a host that has replied is made again, until its own time is up. That is 15 to 25 s for a read of the log. |

## Wrong guesses

- Sixteen tiles were read one after another, which idled the link for 5 s. Reading a ruling's exceptions at once changed nothing, since that ruling has none. They were all in the chunk that had been partial at the last head. The caller was not found.
- The early pause at first skipped the step that ends a play, and so **lost the verdicts of one chunk.** The test of the interrupted audit showed it before it landed. `TestAPauseThatIsTooEarlyForAStopoverLosesNoVerdict` holds it.

## Left

- A kill loses the three or four chunks that are under way, since on a narrow link they end together.
- Tiles and dates are as they were. Smaller ones need new calls.
- An operator with no room still has the mirrors hash what it lacks while writes are stopped. Beside the liar it also fetched nine chunks again in each round. The liar seems to have changed a word that none of them uses, and the own copy kept that dictionary.
