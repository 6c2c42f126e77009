# One slow replica held a call for ever

**Found by** a model acting as tester of the client.

**How it showed.** In a busy registry, a third of the runs with `--timeout 10s` still waited after 45 s.

**Cause.** `accept` asked for a new proof whenever the client's head had moved, and it always had. `Options.Timeout` was looked at only between replicas.

**Fix.** A head that is linked to one at least as new needs no further proof. `Options.Timeout` is a deadline on each call's context.

**Test.** `TestHeadThatKeepsMovingDoesNotHoldACall`.
