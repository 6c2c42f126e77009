# The load cuts its own updates off, and calls them unknown

**Found by** the measurements for the targets: `bench serve --lookups 0 --updates 32000 --duration 10s` on ten cores left 30,000 to 100,000 updates unknown.

**Cause.** The load has at most 16,000 updates open, so in an overload it falls behind its plan. It counted an update's 10 s from the planned time. Once it was nearly 10 s behind,
it sent each update with a few milliseconds left and then cancelled it. Those that it never sent were called unknown too. [The journal](../overload.md#whose-fault-the-unknown-updates-were) has the measurements.

**Fix.** An update that is sent has the whole timeout. Those never sent are counted apart, and the scripts count them as unsaved. Latency still counts from the planned time.

**Test.** `TestOnRealNodes`, "updates that go out late are not made unknown".
