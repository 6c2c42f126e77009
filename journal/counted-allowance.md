# What bounds the replay without the ruling

## Problem

An audit under a ruling [also replays without it](bugs/ruling-revives-a-proven-forgery.md), and so applies all that an intruder logged. That replay must be bounded.
Release 0.6.0 bounded it by the clock, by the heap, by a share of the machine's memory and by a count of ranges. The operator and each trustee
then came to different findings on one log, and a trustee's check called a right record wrong.

## Options

| Option | Outcome |
|---|---|
| Leave the wait for sources out of the time | Load, cores and memory would still decide. |
| Apply wide changes in logarithmic time | A sale moves those holdings that have one holder and a lower stamp, joins the runs, and cuts records. No structure that does all three was found, and the verdicts would still be [n × n](bugs/known-k4-wide-changes-over-many-claims.md). |
| Count on the trie, where the rules see every read | One core, and microseconds for each change since the theft. |
| **Count in the tables, and only what every machine counts alike** | Chosen. |

## Choices

- **Two counts**, of reads and of bytes (`stage.Cost`). With one, honest edits of a large record would use up what is meant to bound memory.
- **A usual change counts nothing.** Whether it takes a quick path depends on its shard, so those paths need no counting.
- **The changes that fell are counted beforehand**, by their size in the ruled replay's ledger. That bounds a flood of narrow ones.
- **It started from the first entry,** until it [forked where the ruling begins](ruling-fork.md). With a monitor's progress an operator would finish where a trustee gives up. A waypoint would do the same more subtly, since a shard that loads a state has other spans of holdings than one that followed the log.
  For the same reason a ruling that only voids irregular changes no longer reuses the replay before the decision: a trustee has none.
- **A full table tidies no record that has a live piece.** When a table is full depends on the secret seed.
- **The verdicts do not wait on the state.** If only the state passes the allowance, only the last seal goes uncompared.
- **The last seal is compared from this replay.** It had one of its own, after the seed was written, which is gone.

The first allowance was 16 reads for each entry. A read of a holding takes half a microsecond, so at full size that was 80 minutes. It is now one.

## When it is given up

A second replay judges no change at any number, so none is wide. Holders, contacts and withdrawals never depend on numbers, so it gives their verdicts exactly, and
every change's authority. Only the outcomes by number, and [of edits to large holders](bugs/few-large-fields-unprove-a-forgery.md), are left, and `replay.Doubts` follows which of those may differ: by holder and range, and by record.
If a flood of changes to holders passes the allowance of that replay too, every later change of a holder that the ruling touches is in doubt, as in 0.6.0.

## Cost

Up to 0.7.0 an audit under a ruling replayed the whole log once more, without signatures or workers, even if it had progress or waypoints.
It holds two states at once, and a machine that is too small for that no longer gives up, but fails.

## The allowance at release 0.9.0

| Counted | Allowance |
|---|---|
| The holdings and pieces of records that changes read, from the ruling's first entry on, where one reads more than 16 | 524,288, and one for each entry of the log |
| The size of the changes that fall, 1 KiB for each further contact that one adds, the ranges of wide changes, and the copies of fields in records that are cut into pieces | 256 MiB, and 4 bytes for each entry |
| What one step adds to one record | 32 MiB |

If only its final state passes that, only the last seal goes uncompared. Otherwise it is given up, and the findings have `revived_untried`. A replay of authority alone then proves the revived changes that lacked authority, were withdrawn, or are not about numbers. `revived` also lists, untried, each change to numbers or records that a fallen or listed change may have touched, and each edit of a holder that a fallen one may have superseded. If about a million changes to holders or new contacts fall, even that replay is given up, and it lists every change that stands after a change of one of its parties fell or was listed. Any revived forgery is among those, but so are honest changes. Decide on each as above. To let all the rest stand, put `"revive_untried": true` in the ruling, and have each trustee give `--revive-untried`. Neither covers a change that the replay proves to be revived.
