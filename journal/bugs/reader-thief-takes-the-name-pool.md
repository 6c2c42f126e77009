# A thief with the registrar's key took the name `pool`, and got the numbers of a closure

**Found by** a model acting as tester of the clients and readers.

**How it showed.** The thief renamed the pool, and enrolled as `POOL`. The trustees' `transfer --all --to pool` then went to that holder.

**Cause.** Commands looked `pool` up as any handle.

**Fix.** `state.ParseTyped` reads the name as the pool's id, for members' commands, lookups, histories, the watch and holds; `explain` does so too. Admission keeps the handle from other holders. If one has it all the same, signers read "NOT the pool".

**Test.** `TestPoolMeansThePoolWhoeverHasThatHandle`.

**Cost.** Another holder that has the handle must be named by its id. The HTTP interface, WHOIS and RDAP still answer by handle, since saved answers quote their queries.
