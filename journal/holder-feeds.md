# Holders' feeds: the list from the history, and the values from a chronicle

**The problem.** A member learnt of a hijacked route only if it kept `watch` running in a shell. A feed needs no process of the member's, no address at the registry, and no call outwards. It must show the values before and after, and the log has only the new ones.

## Where the earlier values come from

| Option | Judgement |
|---|---|
| Search the log backwards for the last write of each field | It must redo the rules for splits, merges, transfers and stamps. A bounded search guesses. |
| Compare the states at two checkpoints | Right for a round, but cannot say which of two edits in it did what. After a restart a "round" is hours long. |
| Store whole feeds, one for each holder | 30,000 files to keep in step with a recovery. A new follower's feeds would be empty. |
| **Apply each change again, through a store that notes what every write replaces** | Chosen. `rules.Apply` decides all, and the notes need know no operation. |

The notes are only detail. Which changes a feed lists, and whether a recovery set them aside, comes from the history index at each request. So a follower with no notes still lists every change, and says that it does not know the earlier values. That is so for all before its first start, the first checkpoint after a recovery, and a catching up of over a million entries.

A feed waits for the notes, since a reader shows an entry once and never looks again.

## What it costs

Two followers of one registry of 100,000 records, side by side on a busy machine, at 2,000 updates a second for 10 s:

| | 0.16.0 | With the chronicle |
|---|---|---|
| CPU seconds, three runs | 1.09, 1.16, 1.73 | 1.67, 1.80, 2.49 |
| Disk, after 60,000 changes | | 1.75 MB more, or 29 bytes a change |

That is 33 µs a change, or 7% of a core at the peak. Checking every signature again would more than double it. A sealed change is valid, so one with a single signature needs no check. A feed took 36 to 260 ms, most of it in finding a holder's entries among the import's chunks.

Dropping old notes was planned, and is not done. They are a quarter of the log's size, and an entry whose time and text changed after a month would be shown again.

## What a thief can do to a feed

- **Bury a change under a hundred edits.** The page then says that more has changed this week than it shows, once a day, and links to the next.
- **Rename the holder,** so that the feed's address stops working. A feed can also be had by id, which is its `self` link.
- **Forge with the log key.** The follower stops before the forgery, and the feed has an `ALARM` entry.

**A wrong guess:** that a change's own words would do as a title. The first real feed had an order that gave keys to 400 holders, and the reader's own was cut off. Each is now shown only its own.

`gorilla/feeds` allows one link for a feed, and paging needs two. The types of `x/tools/blog/atom` do, and that module was already required. Python's `feedparser` 6.0.10 read the feeds with no complaint, and its conditional request got 304.
