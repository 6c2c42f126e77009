# The first incident's `open-round/` spoiled the fetch in a second recovery

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A second recovery in the same directory fetched every entry since the first incident, wrote a file too large to read, and was refused.

**Cause.** A new tail was extended back to the start of any tail that it replaced.

**Fix.** It is extended only if that tail reaches past the latest recovery's head.

**Test.** `TestASecondRecoveryKeepsNothingForTheFirstOnesOpenRound` in `internal/recovery`.
