# In an epoch that was fenced already, `recover` said "Nothing is stopped yet"

**Found by** a model acting as tester of the trustees' mailbox (`board-recover-says-nothing-is-stopped`).

**How it showed.** An upkeep was given up after its fence, or the commander's machine was lost, and a recovery began in a new directory. Every write was refused. `recover` said that nothing was stopped, and `incident status` that the record was being drafted, though the command waited for a second fence.

**Cause.** Both spoke of the state of their own order, and not of what the witnesses hold.

**Fix.** `recover`, `operator upkeep`, `trustee attend` and `incident status` say that an earlier fence has stopped writes, and what the new proposal still lacks.

**Not taken.** Going on with the earlier fence, which would save the trustees one question. The record would then bear the other incident's reason, and the trustees would first see the new keys and the ruling in the one record that they may sign for the epoch. Their replay takes as long either way.

**Test.** `TestOnlyTheWitnessesSayThatWritesAreStopped`, in `internal/e2e/board`.
