# One tile that the replicas lack discards the saved entries that they serve

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** A lying mirror hides the tile of a saved sale. With the log key it also gets a later round witnessed, and hides a tile of that. `recover` asks the live replica, which serves the sale, keeps nothing, and offers to give the sale up.

**Cause.** `fillFrom` (`internal/audit/open_round.go`) keeps one unbroken run up to the head's end, or nothing: `tail.Of` fails at any later hole.

Two more causes showed in the tests. The search beside the replicas was only a quick one, which a mirror's false tiles could defeat. And if nobody held the last round, `seekOpenRound` found no head, and kept nothing of the saved rounds that only the replicas served.

**Fix.** `tail.Held` keeps all that can be read, with `null` for the rest, and nothing that the file had is dropped for a gap. The search is exhaustive, within the same 10 seconds. With no head, the history that a ruling would keep is fetched.

**A fix that failed.** That last search at first asked the witnesses what they retain, inside the replicas' 10 seconds. On a starved machine its test then failed, and one slow witness could have done the same. It now goes by the replicas' own notes.

**Tests.** `TestATileThatTheReplicasLackDoesNotDiscardThoseThatTheyServe` and `TestARoundThatNobodyHoldsDoesNotDiscardTheSavedOneThatTheReplicasServe` in `internal/recovery`.
