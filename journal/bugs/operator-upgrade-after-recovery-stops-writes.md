# A mirror without a recovery's verdicts stopped an idle leader

**Found by** a model acting as tester of the operator's tools.

**How it showed.** Mirrors that were upgraded right after a recovery by release 0.3.0 answered 417 to the checkpoint that
they had cosigned before.

**Cause.** An idle leader has its last checkpoint cosigned again before it seals a round, and has no verdicts to send.

**Fix.** The verdicts are not demanded for a checkpoint that the mirror has cosigned, or is shown to be saved.

**Test.** `TestLostVerdictsDoNotStopAnIdleLeader`.
