# What a give-up keeps

## Problem

When no held history contains 25 answers, a ruling picks the head. Release 0.3.0 took the newest fully cosigned note,
and then the longest round that any mirror claimed. Whoever has the log key controls both. On real processes the
offered ruling dropped 30 of 30 saved rounds, served 900 edits that only one mirror claimed, and kept 0 of 24,150
entries when only the last 11 were lost.

These choices rest on counter-examples, now in `internal/audit/head/giveup_test.go`, and on the
[simulation](simulation.md). Nothing was timed.

## The rule

For each held branch, every witness gets two sizes: the longest prefix that it signed an extension of, and the
shortest that it provably did not. Notes, answers and retained checkpoints all feed the same two numbers.
What 25 vouch for is kept. What 25 exclude, or every mirror, is not offered. The rest is in doubt.

| Question | Options | Chosen, and why |
|---|---|---|
| Count each kind of evidence apart, or together? | The larger of the counts; one count by witness | Together. 13 answers and 12 retained checkpoints are a quorum. |
| Where may the vouched head end? | At a reported checkpoint; at any entry | Any entry. With 20 and 20 on two held branches and no note, nobody reports the point where they part. |
| Where may a head in doubt end? | At any entry that is not excluded; at a signed checkpoint | A checkpoint. Trimming by entry would offer the first entry of a liar's batch. A saved round is an honest mirror's answer or lies under its note, so none is lost. |
| Which choice is `give_up`? | Always with the doubt; always without; none; by who supports it | By support. "With" lets one mirror choose. "Without" drops a saved round whenever the liars deny it. "None" breaks scripts that copy the key. |

A round in doubt is kept by default if a mirror holds it and an honest party must be among its supporters: 10
witnesses, or 2 mirrors. Two mirrors can also hold a round that no witness saw, so the default can apply one. We
preferred that to dropping a saved round: its changes still need their signatures, and the refusal says that it is in doubt.

## What we first missed

- **A ruling names what it drops, so what it keeps depended on who was up.** With four witnesses down in the second
  run, a ruling drafted to keep 500 more entries would keep none of them. Hence `keep_at_least`.
- **Retained checkpoints of an earlier epoch** can extend the floor on a dead branch, with 25 honest signatures. Only
  the current epoch's count.
- **A witness that both vouches and excludes** was first counted only as vouching, to spare one that lost its disk.
  That would let nine two-faced liars keep a provably unsaved round in doubt, so it counts as both.
- **The ordinary head can be provably unsaved too.** With 24 answers at one tree, 7 on a dead branch and 9 liars
  beyond, the liars' tail contains 33 answers, and 31 exclude it. We made that a refusal, and kept a tail that only
  the mirrors exclude. Both were wrong: see [the open round](open-round.md).
- **A mirror could withhold every ruling by serving nonsense**, since it then counted as unread. It counts as read if
  it answered with no log and other sources prove the tree that it claims. An error or a timeout still leaves it unread.

## Mirrors

A mirror compared the size of a note with its own, so a longer note of another branch carried it 10 rounds past
the witnesses. Refusing every note that it cannot check would stop a mirror that is catching up, which needs the note
first in order to do without erased documents. So such a note waits in memory and counts once the log holds it. It
never replaces the note on disk, which may be the only proof of what a ruling must keep.

## Dates

Ten honest witnesses on a dead branch of 900 entries moved a theft's date past 100 stolen edits. Treating a dead
checkpoint as "later" would stop the search early for a witness that came back in a later epoch. So the search leaves
out every checkpoint that the head does not contain.
