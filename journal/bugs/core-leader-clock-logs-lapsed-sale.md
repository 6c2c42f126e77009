# The leader's clock decided whether a transfer had lapsed

**Found by** a model acting as tester of the core, and by one of the clients as `client-leader-clock-decides-lapse`.

**How it showed.** A leader whose clock was behind saved a sale after its expiry. One whose clock was ahead refused a good draft.

**Cause.** Admission read the leader's own clock. The audit, which lists lapsed transfers, goes by the witnesses' times.

**Fix.** Admission takes the tenth newest of 40 witnesses' timestamps on the last saved checkpoint, and adds the time since, on the monotonic clock.
A first version read the checkpoint and the moment of its publication apart, which could count one wait twice. They are now stored together.
A transfer that is admitted just before its expiry can still be cosigned after it.

**Test.** `TestWitnessesClocksDecideWhetherATransferHasLapsed`.
