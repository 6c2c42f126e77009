# The pool's id was read as AS0

**Found by** a model acting as tester of the clients.

**How it showed.** Lookups print that id as 64 zeros. `lookup` and `history` of it gave a proven answer about AS0. Release 0.6.0 does so too.

**Cause.** `state.ParseQuery` tries numbers before ids.

**Fix.** `lookup`, `history` and the Go client use `state.ParseTyped`, which takes it for the pool.

**Not changed.** WHOIS and `/v1/lookup` still read those zeros as a number, and need `holder:` before them. Saved answers quote their queries, and those of earlier releases must verify.

**Test.** `TestThePoolsIDIsNotTakenForAS0`.
