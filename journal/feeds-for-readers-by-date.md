# A feed for readers that go by dates

**The problem.** Seven bugs of the holders' feeds had two causes. The feed worded and dated things by itself, and it took a part for the whole: one search, 2 KiB of a value, or the notes so far.

**Rendering a watch's events** was the proposed cure, and was not built. A watch knows no earlier values, which are the feed's reason to exist. It also reads the log for each holder, where a follower has an index. So the feed takes from the watch only what it had worded differently: the sentence for a recovery. For all else it names `watch --from 0`.

**Dates.** Some services pass on only entries that are dated after the newest that they have seen. Checkpoints are dated in whole seconds, so the date at which a change was first seen is not enough.

| Option | Outcome |
|---|---|
| Hold a change back until its second has passed | Not built. In a quiet registry the next checkpoint comes seconds later. |
| Store a finer time in each note | Not built. It needs a new format, and an alarm has another clock anyway. |
| Sort by place in the log, and date each entry at least 1 ms after the one before | Chosen. It stores nothing. If over 100 of a holder's changes share a second, a later one can repeat a date, and the feed then warns of an overflow. |

**Slow notes.** A first thought was only to make set edits cheap. But a replacement with an old stamp still folds a large set, so a step also has a limit of time. A flat limit would have cost a restart its notes, since that goes through up to 200,000 entries. So the limit grows with the step.

**Tests.** `TestAReaderOfNewerEntriesLearnsOfEveryChangeCutAndAlarm` reads seeded histories with cuts and alarms as such a service does. `TestEveryWayToStartLearnsAllThatTheWholeLogShows` holds each start of a watch to `--from 0 --whole-log`. Before the fixes, it failed in all six seeds.
