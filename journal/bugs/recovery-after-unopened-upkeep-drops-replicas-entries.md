# After an upkeep that did not open, a recovery kept too few of the replicas' entries

**Found by** a model acting as tester of the core.

**How it showed.** The upkeep's head ended in a round that no mirror had. `recover` asked the live replicas, kept only what followed that head, and refused with "No ruling helps".

**Cause.** `heldOf` and `fillOpenRound` took it that some source holds the latest record's head.

**Fix.** `heldOf` starts from that head only if the sources prove it. After an upkeep, `fillOpenRound` starts from the last fully cosigned checkpoint of any epoch.

**Test.** `TestTheReplicasSupplyTheHeadOfARecordThatNeverOpened` in `internal/recovery`.
