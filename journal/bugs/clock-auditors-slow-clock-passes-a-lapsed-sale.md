# An audit on a machine with a slow clock passed a lapsed sale

**Found by** a model that tested the core under faults. 0.12.0 and 0.13.0 have it.

**How it showed.** An intruder logged a sale an hour after its expiry. With a clock two hours slow, `audit` listed nothing, and `recover` kept the sale for good.

**Cause.** `findLapsed` dated only the transfers that had lapsed by the local clock.

**Fix.** It also dates those that have lapsed by the witnesses' time. For an audit that is a time which more witnesses than may lie have reached in their newest checkpoints. For a monitor it is that of the freshest fully cosigned checkpoint that it has seen. The local clock still counts, since few witnesses may answer.

**Cost.** An audit that meets an unexpired transfer which the witnesses have not yet cleared waits up to half a second for slow witnesses. A monitor looks at the time every five seconds, so with a slow clock it can pass a sale that lapsed within those. An audit lists that one.

**Test.** `TestASlowClockHidesNoLapsedSale`.

## A monitor's first seconds

A model that tested this fix found that a monitor with a slow clock still passed a lapsed sale in its first 5 s, when it had seen no checkpoint's time. It now asks the witnesses until it has. `TestASlowClockHidesNoLapsedSale` covers that too.
