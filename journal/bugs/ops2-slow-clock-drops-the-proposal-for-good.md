# A trustee with a slow clock passed over a sound proposal for good

**Found by** a model acting as tester of the operator's tools (`ops2-slow-clock-drops-the-proposal-for-good`).

**How it showed.** The ruling had a `since` of a moment ago. A trustee whose clock was 2 minutes slow called it "in the future", and still did once the clock was right.

**Cause.** Parsing a proposal read the clock, and the board keeps a letter's parse while its body is the same.

**Fix.** Only a file that a person gives is held to the clock. A proposal, and the ruling that a recovery has kept, are read without one.

**Test.** `TestNoWrongClockKeepsATrusteeFromBeingReady`, in `internal/incident/board`.
