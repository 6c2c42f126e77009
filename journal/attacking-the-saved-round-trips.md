# Attacking the saved round trips

The changes in [the slowest trustee](slowest-trustee.md) and [the first write](first-write.md) overlap steps, or leave them out, while writes are stopped or about to be.
Each was read for what the old order had protected, and then the real programs were run. No verdict was wrong.

## What was mended

Spare processors undid the limit of one processor for each 128 MiB. That limit leaves 32 cores alone at 4 GiB, and a long replay then took 44.
They now stop at the limit. This was found by reading, before any release, and no replay was seen to run out of memory.

Three changes had no test: a survey's early end, a log that grows between its size and its checkpoint, and a tail's openers. Each has one now.

## What was read

| Change | What could go wrong | Why it does not |
|---|---|---|
| A survey ends once the others have refused | A lower floor | It still needs its quorum, and a witness that is only late still gets the grace. |
| A node's size and checkpoints are asked for at once | A log that is shorter than its checkpoint | The size is then asked for again. |
| A ruling is replayed before newer epochs are asked for | A result from the wrong epoch | It is dropped if there is one. |
| Clocks are fetched before the head is settled | Dates that stop short of the head | A reply counts only for its own epoch and start, and the rest is asked for. |
| The seed's state is written while it is built | A seed with another replay's state, or half of one | The file is kept only if its numbers have the audited root, and has a temporary name until the seed is written. |
| A briefing is parsed only if it has `"order"` | An order under `"Order"`, which Go's JSON would also take | Showing, the digest and signing share one reader, so that is no order for any of them. |
| Connections are kept after a status | A dead one | One closes after 30 s unused, and a late call is made again beside itself. |
| A short turn is not saved | Lost work | It is only a turn of under a minute, and only while another ruling waits. |

## What was run

Each history had 100,000 changes.

| Run | Outcome |
|---|---|
| `bench recover --replicas delivered` on 17 attacks, with random seeds | No wrong verdict |
| One `--storm` with two workers, which killed a replica and the command | The same |
| From the mirrors alone at 80 ms, one of them lying; after an audit 40,000 changes old; with false hints | The same |
| `bench recover` and `bench incident --prepared` on `stolen-keys`, with a program built with `-race` | The same, and no race |

These runs reach neither the spare processors, which need 4 million entries, nor nodes of 0.14.0. Peak memory was not measured at full size.
