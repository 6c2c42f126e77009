# `incident status` said that writes were stopped while changes were still saved

**Found by** a model acting as tester of the trustees' mailbox (`board-status-says-writes-are-stopped`).

**How it showed.** The commander's command was killed, or ran without `--wait`, and three trustees signed the fence. The stage was `fenced`, with "Writes are stopped". A change that was sent afterwards was saved.

**Cause.** The board took a quorum of signatures in the mailbox for a fence. Only the commander sends one.

**Fix.** `fenced` comes from the witnesses alone. A fence that has its signatures and has not reached them is the new stage `signed`, which says that writes go on and who must act. If some witnesses hold the fence and the rest still make a quorum, `incident status` warns of that. A refused `recover` no longer guesses from its own files either: it said "take writes to be stopped" of a fence that it had never sent.

**Test.** `TestOnlyTheWitnessesSayThatWritesAreStopped`, in `internal/e2e/board`.

**Cost.** A program that reads `stage` meets one more value.
