# Replicas sent each other every record, every second

**Found by** a model that tested the changes to holds and clocks, before 0.14.0. It came with [the fix for a slow clock](clock-slow-clock-serves-old-answers.md).

**How it showed.** After a recovery that voided 30,000 changes, five idle replicas used 1.9 cores and sent 18 MB a second, for good. 0.13.0 used 0.15 cores and 0.05 MB.

**Cause.** Each replica now asks its peers for their checkpoint every second. The reply carried all records since the founding, and that one had 2.3 MB.

**Fix.** The asker sends the digest of its latest record, and the peer leaves out the records up to that one. A peer with a rival record, or of an earlier release, sends all as before. The same five replicas use 0.2 cores and 0.07 MB a second.

**Test.** `TestAPeerSendsNoRecordThatTheAskerHas` in `internal/replica`.
