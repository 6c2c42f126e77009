# `trustee check` passed a record that dropped a saved branch which it could read

**Found by** a model acting as tester of recovery.

**How it showed.** The draft gave up a branch while two mirrors were out. They were back when the trustee checked, with the fully
cosigned checkpoint, and the check exited 0.

**Cause.** The check looked at `lost` lines, and never at `abandoned` ones.

**Fix.** For a record that gives anything up, the check waits for every source. It calls the record wrong if they hold a history
outside the head that a quorum vouches for. That also covers a branch of which only a part is held. There is no flag to override
it: `trustee sign` serves a trustee whose colleagues have signed already.

**Test.** `TestCheckRefusesToGiveUpASavedBranchThatItCanRead`.
