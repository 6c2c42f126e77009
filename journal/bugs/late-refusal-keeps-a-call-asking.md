# A late refusal kept a call asking until its timeout

**How it showed.** In an outage, a write whose first request took over 3 s to be refused was tried for 15 s, and not for 2.5. Its outcome was right.

**Cause.** A write counted as in doubt once any request had outlasted its turn, even after that request had ended in a refusal.

**Fix.** Only a late request that is still open, or that ended otherwise than in a refusal, keeps the doubt.

**Test.** `TestALateRefusalEndsACallsDoubt`.
