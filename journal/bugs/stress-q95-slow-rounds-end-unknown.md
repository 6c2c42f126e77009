# With slow witnesses, a third of all changes ended as unknown

**Found by** a model acting as tester of stress and overload.

**How it showed.** Witnesses took 3 s for each call, and over 40 of 120 changes ended as unknown. All were applied.

**Cause.** A change waits for the rest of one round and all of its own, and the time limit was a fixed 8 s.

**Fix.** The limit grows to twice the last round and a second, up to 27 s, in the replica and in its server. One long round counts only while checkpoints are still far apart, so an outage does not raise it. A `--limit submit` stays as given.

**Test.** `TestAChangeWaitsLongerWhereRoundsAreSlow`.

**Cost.** Where rounds were slow, an outage ends a change as unknown later. The changes behind the very first slow round can still end so.

Holding changes back until they could be saved in 8 s was rejected: it would refuse the same third.
