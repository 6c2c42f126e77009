# A damaged source was reported as too few cosigners

**Found by** a model acting as tester of recovery.

**How it showed.** The only copy was damaged after it had been read, and empty mirrors had to be fed from it. The refusal said to
bring more cosigners online.

**Cause.** Every failure to collect the new checkpoint's cosignatures was called `no-quorum`, even one on the sender's side.

**Fix.** If a mirror is waiting for entries that no source gives, the cause is `missing-entries`, and the advice is about the
sources.

**Test.** `TestASourceLostBeforeTheMirrorsAreFedIsNotCalledTooFewCosigners`.
