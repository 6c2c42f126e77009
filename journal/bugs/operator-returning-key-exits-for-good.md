# A replica that was given its place back exited at every start

**Found by** models acting as testers of the operator's tools and of the replicas. `replica-returning-key-exits-for-ever` is the same bug.

**How it showed.** `operator replace` accepted a key that had been replaced before, and that replica then stopped with "this replica has been replaced".

**Cause.** Every start repeats all replacements, and so met its own key as an old one.

**Fix.** The leader refuses a key that was ever replaced.

**Test.** `TestAReplacementIsCalledDoneOnlyIfThatVeryOneWasMade` in `internal/replica/consensus`.
