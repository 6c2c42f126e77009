# A recovery replayed again after its fence

**Found by** a model acting as tester of the fixes to rulings and audits. One of those fixes caused it, and no release has it.

**How it showed.** With trustees at hand, the replay up to an adoption ran while writes were stopped.

**Cause.** Their audit before the fence makes no lists.

**Fix.** It does that replay.

**Test.** `TestTheReplayUpToAnAdoptionComesBeforeTheFence`, seen failing.

**Left.** Under `--fence-anyway` it still runs after the fence.
