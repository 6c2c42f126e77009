# `operator replace` printed "Replaced" when it had changed nothing

**Found by** models acting as testers of the operator's tools and of the replicas. `replica-replace-reports-false-success` is the same bug.

**How it showed.** Run again with a corrected address, or with a mistyped old key, the command exited 0, and the cluster stayed a replica short.

**Cause.** The leader took "the old key has no place and the new one has" for "already done".

**Fix.** It says so only of a replacement that was committed, address included. Otherwise it refuses, and says how to correct the address. Committing a new address for
the same key would need a new kind of command, which replicas of 0.4.0 would ignore.

**Test.** `TestAReplacementIsCalledDoneOnlyIfThatVeryOneWasMade` in `internal/replica/consensus`.
