# `--member-key` locked out a holder that needs two signers

**Found by** a model tester of release 0.17.0, as `verdict-member-key-locks-out-a-holder-with-two-signers`.

**How it showed.** The order replaced both keys with one, and left the thresholds. The trustees' warning went away.

**Cause.** Nothing counted the new keys.

**Fix.** [The rules say whether keys suffice](../asking-the-rules-about-keys.md). Too few are refused before the fence, with the number that is needed.

**Test.** `TestAHolderThatDemandsTwoKeysAndKeepsOneIsCalledKeylessAndGetsTwo`.
