# `explain` could not read a log whose end was in `open-round` or an upkeep's directory

**Found by** a model acting as tester of the operator's tools.

**How it showed.** While a recovery waited for the trustees, a question about a key or a resource exited 1, saying that the sources no longer held the log.

**Cause.** The findings named only the sources that are archives. A directory with kept entries is none.

**Fix.** The findings name those too, under `tails`, and `explain` reads them, also for `--rule`.

**Test.** `TestTheLogOfADraftOpensThoughItsEndIsAnOpenRound` in `internal/recovery`.
