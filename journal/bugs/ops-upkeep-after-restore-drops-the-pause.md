# An upkeep to new witnesses dropped a confirmed pause in silence

**Found by** a model acting as tester of the operator's tools.

**How it showed.** Between an upkeep's fence and its record, the old witnesses shut down and the replicas were restored from a backup. The upkeep succeeded, and the next transfer was saved.

**Cause.** `HandOn` discarded both of its failures: that the old witnesses had not been heard, and that the new ones had not stored the list. The next epoch's leader took the new witnesses' silence for an empty list.

**Fix.** Both now fail the upkeep, before its record is logged. A new witness with an old trust file is first told the records, since it refused the list until then. From that moment an edit is confirmed only when both groups have it. The record is verified before its URLs are called.

**Tests.** `TestUpkeepToNewWitnessesNeverDropsAPauseUnasked` and `TestOperatorCanFinishAnUpkeepWhoseOldWitnessesAreGone`, in `internal/replica`.

**Cost.** Availability. If the leader changes after the fence, and the old witnesses have left, the upkeep waits for them. `--without-old-witnesses` goes on with the replicas' own list, or the registry could never write again.

**Not taken.** Handing the list on before the fence. A pause that is confirmed after that, by a leader that has lost the next roster with its disk, would still vanish in silence.
