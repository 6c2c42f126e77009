# An export gave the state that a recovery had undone

**Found by** a model reproducing known issues.

**How it showed.** With the founding trust file, after `recover` and before the new replicas started, `export` exited 0 at the old epoch's checkpoint, with the thief's record.

**Cause.** It followed records only as far as the checkpoints that copies showed. Mirrors have a recovery's record before they have a fully cosigned checkpoint of its epoch.

**Fix.** A recovery's record in any copy ends the epoch before it. With no `--source` the witnesses and mirrors are asked too, for up to 5 seconds, since the old replicas may be the only nodes that answer. The export then fails until a copy shows the new epoch.
Named sources are still all that is read, so an old backup by itself gives its own state.

**Test.** `TestAnExportNeverGivesTheStateBeforeARecovery`.
