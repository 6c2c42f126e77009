# A watch from an index hid a forgery at numbers that had since left the holder

**Found by** a model tester of release 0.18.0, as `clients2-watch-from-an-index-hides-a-forgery`.

**How it showed.** `watch --from 7` printed a forgery at entry 7 until the holder sold that block, and then printed neither it nor its revision. `--from 99999`, beyond the log, exited 0.

**Cause.** A bare index took its numbers from the registry's present list. An index beyond the replica's checkpoint was lowered to it before anything checked it.

**Fix.** The holder's past, which is read anyway for its contacts, gives the numbers that a watch from 0 would have at that entry, sold ones too. The pool gets only those that it held. The index is still lowered, since a replica may trail, but is then held to the mirrors' checkpoint: `--once` fails, and a running watch fails after a minute.

**Test.** `TestAWatchFromAnIndexSeesAForgeryAtNumbersThatHaveSinceLeft`, `TestOneRunDoesNotPassWithAnIndexBeyondTheLog`, and `TestEveryWayToStartLearnsAllThatTheWholeLogShows`.

**Cost.** A watch from a bare index prints buyers' changes at numbers that were sold earlier, until `--drop`.
