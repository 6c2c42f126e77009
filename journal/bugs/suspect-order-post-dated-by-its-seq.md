# An order that was post-dated by its `seq` passed `change sign`

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** With a `seq` of 2^62, it outranked a later order that was drafted at the same size of the log.

**Cause.** The check compared only `seen`, and rank compares the whole stamp.

**Fix.** A trustee's key signs no change whose `seq` is ahead of the clock. Up to 5 s are waited out, since any tolerance would be room for post-dating.

**Test.** `TestATrusteeSignsNoOrderThatIsPostdatedByItsSeq`, which also hides the order in a bundle.

**Cost.** A trustee whose clock is behind the time of drafting must set it. A program that drafts orders must keep `seq` at or below the time in microseconds.
