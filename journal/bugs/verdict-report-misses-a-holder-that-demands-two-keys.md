# Nobody was told that a ruling strands a holder with a routing threshold

**Found by** a model tester of release 0.17.0, as `verdict-report-misses-a-holder-that-demands-two-keys`.

**How it showed.** With `routing-threshold=2` and one key left, `rule`, the findings and the notice called the holder sound. The leader then refused its new contact.

**Cause.** Two counts of their own compared managers with the manage threshold alone.

**Fix.** [The rules say whether keys suffice](../asking-the-rules-about-keys.md). Both counts are gone.

**Test.** `TestSignatoriesSayWhatTheLeaderThenDoes`, which is seeded, and `TestAHolderThatDemandsTwoKeysAndKeepsOneIsCalledKeylessAndGetsTwo`.
