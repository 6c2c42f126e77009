# `reconcile` has one rule of order

## The problem

A sale or deletion ends records that only later changes write again. 0.14.0 guarded that in four ways: ties in eight layers, successors that were written first after a rehearsal, groups, and an undoing of what had been ended in vain.
Each came from a bug in those before it. A group of over 1,000 changes was still [cut short in silence](bugs/late-hold-ends-a-route.md).

All but the groups existed because a leader could save a part of a group.

## The design

**The leader admits a group whole or not at all.** It takes a savepoint of its state and draft before the first change is applied, and goes back to it at a refusal. That happens under one hold of its lock, so no hold or seal can fall between. The list of cleared groups, for which a new hold had to wait, is gone.
A savepoint hashes what the draft has changed, so it is taken only once a change is authorized. A group with a wide change takes one turn for all of them, and has `api.MaxGroupReads`, so that it cannot stall other writes for long.

**A step that ends something goes with every step on overlapping numbers.** If one is refused or held, all wait, and the run names them. A group that no request holds is refused, unless the operator accepts `gaps`.

`ties.go`, `ended.go`, `successors.go` and the undoing were about 540 lines. With [the questions](reconcile-asks-who-is-who.md) and the check of a dump's age added, the package and `fresh_ids.go` went from 3,104 lines to about 2,670.

## What it costs

- A withdrawn route waits if a change on overlapping numbers is held, or if its holder's row is being cut by a paused sale. 0.14.0 withdrew it alone.
- A sale waits for a record in its numbers that no leader takes, until the old database is corrected. 0.14.0 made the sale without that record.

Both exit 2, and print what waits. Five tests of the finer rules became three that require this.

## What was tried

| Try | Result |
|---|---|
| Any edit that removes a field binds | An object that replaces a row's made-up `org` bound all 2,010 new assignments under it. Only the end of a route, domain or row binds now. |
| An enrolment goes with all its holder's rows (e60ee52f) | It joined the pool's rows of all families. AFRINIC's changes of 566 days made a group of 2,411, which was refused. |
| An enrolment goes in the first group that is sent and gives it numbers | Those changes all fit. |

An enrolment cannot simply go first. A pause would leave a holder with no numbers, which the next run could not tell from one that has left, and would ask about.
