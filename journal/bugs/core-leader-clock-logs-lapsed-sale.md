# The leader's clock decided whether a transfer had lapsed

**Found by** a model acting as tester of the core, and by one of the clients as `client-leader-clock-decides-lapse`.

**How it showed.** A leader whose clock was behind saved a sale after its expiry. One whose clock was ahead refused a good draft.

**Cause.** Admission read the leader's own clock. The audit, which lists lapsed transfers, goes by the witnesses' times.

**Fix.** Admission takes the tenth newest of 40 witnesses' timestamps on the last checkpoint that this leader had cosigned, and adds the time since, on the monotonic clock.
The first version took any published checkpoint, which [lost the time of an outage](core-restart-saves-a-lapsed-sale.md). The second let [a new leader go by its own clock](core-new-leader-goes-by-own-clock.md).
A transfer that is admitted just before its expiry can still be cosigned after it.

**Test.** `TestWitnessesClocksDecideWhetherATransferHasLapsed`.
