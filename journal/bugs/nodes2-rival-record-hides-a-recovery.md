# A rival record kept an old replica from hearing of a recovery

**Found by** a model tester, as `nodes2-rival-record-hides-a-recovery`.

**How it showed.** The trustees had signed two records for one epoch. A stranger posted the upkeep, which never opened, to a stalled replica. That replica went on serving documents after the recovery.

**Cause.** `cosigners.Newest` kept the first of two chains of one length. No fix caused the serving, but 72a53193 let a stranger choose which came first.

**Fix.** Of two such chains, the one with the later recovery counts, since it retires more keys. A record that the node has followed still counts before either.

**Test.** `TestARivalUpkeepHidesNoRecovery`, seen failing.
