# Four doubts before 0.15.0

An [earlier attack](attack-rulings-0.15.md) and a review left four doubts that had only been read. A model that wrote none of the code tested each. All four showed.

| Doubt | What showed | Now |
|---|---|---|
| A branch in a hole | A source stored a true hash over its false entries. One lying witness listed the branch, and nine honest ones the longer checkpoint, so ten seemed to vouch for the branch. | A witness counts only if it retains that very tree, or one that is proven to extend it. `TestFalseHashesAndALyingWitnessGetNoBranchVouchedFor` |
| A false alarm of a lapsed sale | Ten witnesses were down across an honest sale, and the others had thinned that time. | [The alarm](lapsed-sales.md) also asks how many can have seen the sale in time. `TestAnOutageAndThinnedCheckpointsRaiseNoAlarmAtAnHonestSale` |
| `change again` | It overwrote a holder's later fields, and brought back a route, a set's member and a record that a standing change had ended. | It asks for `--replace`. `TestChangeAgainUndoesNoLaterChangeUnasked` |
| A new tree in an outdated epoch | See below. | Open |

## The alarm

To ask a quorum of witnesses to have missed the sale would have been simpler. But then nine liars and seven witnesses that are down could silence a true alarm.

## One guard for `change again`

The guard compared the present values of records and sets with the original's. What was ended has no value to compare, and a holder's fields have no index. The client already asks the history whether a saved change was written over, for a command that is run twice. `change again` now asks the same, and the two comparisons are deleted. The price is that a replica which leaves an entry out of the history gets no question asked.

A later change that fell too is not counted, since the notice lists it, to be repeated in its turn.

## The witnesses' exceptions

In an epoch that does not escrow, a witness that has cosigned nothing and has no floor takes any first checkpoint. It cannot tell that from the epoch's opening. With nine liars it makes ten holders, so the tree becomes the floor of each witness that restarts, and after fifteen restarts it has a quorum. A recovery must then cut the log. In 0.14.0 the log key alone could do that, and the upkeep ends it.

To demand a quorum of holders for the floor would keep a wiped witness from catching up just when it is needed for a quorum, so we left it. Liars alone move no witness that has a floor.

In an epoch that escrows, the deletion of the one-step round opened nothing. Each branch that it removed from a mirror was for the other kind, and no check of a witness was removed. `add-checkpoint-is-no-way-round-the-mirrors.txt` has the scene.
