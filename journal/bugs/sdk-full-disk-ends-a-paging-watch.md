# A full disk ended `watch --exec`

**Found by** a model acting as tester of clients.

**How it showed.** The watch exited within 10 s of its disk filling, and at each restart, so nobody was told of a sale.

**Cause.** It ended if it could not store its positions.

**Fix.** The command warns and goes on, except with `--once`. An old position only repeats events.

**Test.** `TestAPositionThatCannotBeStoredEndsNoWatch` covers only the new function. The tester's script, on a full disk, passes.

**Cost.** A first run that never stores a position starts from the present when it is restarted.
