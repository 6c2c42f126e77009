# Moving a displaced edit or page aside, in version 6 of the rules

**Problem.** A command picks a slot for an AS set's edit, or an address for its page, from what the replicas show. An intruder chooses that, and so can lead it onto a hidden edit or page.
One fix [made that rarer](bugs/set-edit-takes-a-hidden-slot.md), and one [told the holder](bugs/set-edit-is-overwritten-in-silence.md). The members were still lost.

**A wrong guess.** The root seemed to be that places are used again, so that a field named by a hash of its content would end it with no new rules. That was worked through against the code, and not built:

- The names of routing fields are part of version 5 (`too-few-keys`). Only `as-set-` and 16 digits has room for a hash, and released programs pass over such a field in silence if it is no set's own list. They would show too few members.
- A marker with an impossible page makes them refuse the set. But a released follower leaves a refused set out of those that include it, so `bgpq4` would still print a short filter. The marker also needs a slot.
- A record keeps the row of each removed field, 30 bytes or more, so an AS number would have room for under 1,000 edits in its life. Only a creation frees rows, and it signs values that it has merely read.
  Using a removed row again, even only when the record is full, gives the choice back to the intruder.

| Other option | Against it |
|---|---|
| Hashed names, and new rules that free removed rows | Members' programs do not stop at new rules, so they would still show too few members. |
| Make the newer change fail if the place is taken | That loses the newer change. |
| A notice with a draft of the lost edit | The set is wrong until its holder signs. |
| **A rule that copies the older value to a free field** | It takes an upkeep, and validity must know the names of places. |

The rule changes no format. A copied edit lies in a slot, where released programs find it, and edits that are stored already or that released programs write are protected too.
On a true state no command displaces anything but a page that an unfinished command left. A command no longer reads the history to choose a place, except under earlier rules.

- **Why a change names a set.** Emptying a place must sometimes end its value. A replacement already names its set's own field, so that says whose values may end. A page's removal now names it too.
- **Why only a merge takes a page's place.** At first any write did. But `reconcile` edits pages in place, and each run would have added a copy until the record was full.
- **Why the set's name is the whole first line.** It was first the line's last word. A forger could then spell one set's name so that it ended in another's, and have a replacement end both.
- **Why a copy keeps its row's stamp.** No signer knows of the copy, so it must supersede nothing.

## Left as they are

- A page cannot go to a place that released programs read, so they refuse that set. With all 256 slots taken, which is twice what a command fills, an edit goes to a hashed name that they pass over.
  No wording can warn `route as-set show`, which reads the proven record itself. Only a field in that record can make it refuse, such as an edit with an impossible page.
  A command cannot sign one, since it is shown free slots. So the rules would have to write it, for each set, and give up a slot to it. That was not built.
- Two full pages at one address are `too-large`. The change is doubtful, so no flag voids it.
- A copied page stays if its set is replaced while the page is still hidden. No set lists it, so it means nothing.

**Tests.** `TestAnEditLosesNoneThatAForgeryHid`, `TestAReplacementEndsNothingThatAForgeryPassedOffAsItsSets`, `TestAPageLosesNoneThatAForgeryHidAtTheOnlyAddress` and `TestWhatAChangeDisplacesIsMovedAsideFromVersion6`.

## The fields of AS sets before version 7

Until a registry adopts version 7 of the rules, which converts them, commands store sets in these fields:

| Field | Value |
|---|---|
| `as-set-` and 16 hex digits of the SHA-256 of the name | A list: the name, a line `seen SIZE` with the log's size at drafting (0 if left out), a line of members, and lines of `page ADDRESS HASH`. With `seen` and no members or pages it ends the set, until a later edit. |
| `as-set-edit-00` to `-ff` | `add to ` and a list, or `remove from ` and one without pages. Edits apply in order of `seen`, and then of field, unless the set's own `seen` is higher. |
| `as-set-page`, `as-set-page-1` to `-3` | The set's name, and members. `HASH` is 32 digits of the SHA-256 of the three values, joined by newlines. |

## The purpose of the rule

This is of version 6 alone. A command picks a place for an AS set's [edit or page](../docs/spec/routes.md) from a state that may be forged, so the place may in truth be taken. What it held is then moved aside.
