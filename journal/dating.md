# Dates come from one snapshot of each witness

## The problem

The log has no clock, so an entry is dated by the checkpoints that witnesses retain. 0.7.0 asked them inside each decision: two calls to each witness for each
transfer that might have lapsed, a bisection for each `since`, and samples for the calendar. Of 26 bugs on dates, 11 were about whom to wait for and how long, and 4 about
dead branches. An audit could wait five minutes, with writes stopped. Each row of a reply cost the witness a verification and a signature, which was 44% of the processor
time in six profiled tests of recovery.

The proposal: fetch all that each witness retains, once, under one signature, from any 25. Make `period(index)` a pure function of those files and the head.

## The proposal, challenged

| It said | What breaks | Built |
|---|---|---|
| 25 snapshots are enough | Of 25, 15 may have missed the round and 9 may lie. One honest time is left where 10 are needed, so an honest sale is called lapsed. It takes up to 34. | The audit goes on at 19. It waits for the rest once, for 20 s, and only if they could change a verdict or a `since` is to be resolved. |
| Fetched once | A live registry, a monitor and a prepared trustee all meet entries that are newer than the file. | A later run asks from the file's last row on. That also keeps rows which the witness has thinned since. |
| The same directory gives the same dates, and a later run may add witnesses | Those contradict each other: an added witness can move a `since`, and so what a ruling voids. | Periods may narrow. The index of a `since` is written down the first time, and holds for the epoch. `recover` resolves it before the fence. |
| One reply of 3.5 MB | The call is open to anyone, who need not read the reply. One address may hold 2,048 connections. | Pages of 8,192 rows, each signed over its query. |
| It needs a nonce | Each use rests on rows that are there, but for "this witness has nothing earlier", which the signed query covers. A replayed page is only a slow witness. | No nonce. |
| Only a fenced round can be outside the head | True. But the head's own row can be missing, since a witness keeps the last of each second. | In an epoch that escrows, a larger checkpoint counts, since those form one chain. |
| `history` uses the same snapshots | 140 MB for one member's question. | `around=` gives two rows for each entry. |
| Page a 0.7.0 witness into the same file | `/retained` has no paging, only even samples, and each row has its own signature. | A window that narrows until it is whole, in 16 shares. What is whole is kept if time runs out. |

**`explain --until` with a witness absent.** A period starts when a quorum had not yet seen the entry, and each witness was taken to show that only up to its last earlier
checkpoint. With a bare quorum, one that had been away for a day widened that day's periods to the whole day. An earlier entry called this unavoidable, and with those facts it was.
The missing fact is that nothing lies between two rows. A witness knows that for its first tier, so a row now says it, and the witness then counts up to its *next* row's time.
For older rows it does not know, and the old width stays. Marking gaps in the hourly tier too would take up to three slots for each change of a quiet registry, past 8 MiB.

## Figures

`go test ./internal/witness -run - -bench Snapshot -benchtime 1x -count 3`: one witness with six years, 65,928 rows, over loopback. 32 cores at a load of 100 to 150,
and the versions were not run in turn, so the seconds show only the gap between the two calls.

| | Seconds | Allocated |
|---|---|---|
| `/clock`, first version: every page merged all tiers | 0.23, 0.24, 0.26 | 152 MB |
| `/clock`, selecting in each tier first | 0.23, 0.18, 0.13 | 89 MB |
| `/retained`, checking the log's signatures too | 14.0, 12.9, 10.6 | 1,050 MB |
| `/retained`, without | 15.2, 20.9, 16.9 | 915 MB |

So a first audit of an old registry whose witnesses all run 0.7.0 costs minutes of processor time, where 0.7.0 took samples. A fetch ends after three minutes, and the next run goes on.
A calendar of 68,000 stretches from 40 witnesses takes 0.28 s (`-bench Calendar` in `internal/incident/dating`). It dates six years to the hour, where 0.7.0's 256 samples gave eight days.

## Not built

- **Rows without roots.** An honest witness's rows form a chain, so a root on every 64th would do for dates, and a row would take about 6 bytes and not 53. But the bisection
  of a source that has no true hashes, and the landmarks of stitching, need every root. They would have kept the old questions alive. At 1,000 witnesses a snapshot of six years is 3.5 GB, so that is the next step there.
- **Keeping the signatures in the file.** They are checked on arrival. The directory's progress is believed anyway, and rows from `/retained` would need another form.

## A reader has no head

`history` first took an entry's latest time as the audit does, from the 10th earliest witness. But the audit drops rows that its head lacks, and a reader cannot. Without escrow, the log key can strand an honest witness on a long
branch, and with nine liars that backdated every entry up to the branch's size. A reader now takes the 25th earliest there. Checking each row by a consistency proof would keep the lower count, for a request per row.

## A wrong guess

The closer start was first given to every period. A source's departure then read "after 23:58:55 and by 23:58:55". Those periods are meant to name the two checkpoints around
the departure, so they keep the earlier one's time.
