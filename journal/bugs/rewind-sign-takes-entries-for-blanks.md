# `trustee sign` took entries for a rewind's blanks

**Found by** a model acting as tester, as `rewind-sign-takes-entries-for-blanks`. A fix caused it: the first [rewind](../rewinds.md), 50a96b5d, which was never released.

**How it showed.** A draft's head was the backup and then the operator's own entries. `sign` said that blanks followed.

**Cause.** Nothing tied the `lost` lines to the head's root.

**Fix.** The kept tree's edge is read from its proof, and with the blanks it must give the root. `sign` also refuses a draft with no evidence for that tree, unless the key's check passed.

**Test.** `TestARewindsHeadMustEndInItsBlanks` and `TestATrusteeSignsARewindOnlyIfItHasNothingLater`.

That fix and its test are in 13c1e102, which was reverted too.
