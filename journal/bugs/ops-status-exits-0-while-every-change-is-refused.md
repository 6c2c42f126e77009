# `status` exited 0 while every change was refused, unless it reached the leader

**Found by** a model acting as tester (`ops-status-exits-0-while-every-change-is-refused`).

**How it showed.** At a replica that did not lead an outdated epoch, it exited 0.

**Cause.** It took a fresh checkpoint for proof that writes work. So too under a new leader from which the witnesses kept the holds.

**Fix.** Replicas pass on their leader's refusal, and the client also asks the verified record.

**Test.** `TestEveryReportOfWritesAgreesWithAProbe`, `TestStatusKnowsFromTheRecordThatAnOutdatedEpochTakesNoChange`. Two older tests of `status` now found a registry whose record allows changes.
