# A replica that caught up in mid-reply called half a saved group refused

**Found by** a model tester of the work that became 0.18.0, as `core2-catch-up-parts-a-resent-groups-answer`.

**How it showed.** Of a group of 1,500 that was sent again, the first hundreds were `refused`, to be retried, and the rest `saved`.

**Cause.** Each change was sought in the log by itself, and the log grew between two looks.

**Fix.** If one of a group is saved, its refused ones are sought again.

**Test.** `TestAReplicaThatCatchesUpInMidReplyCallsAWholeGroupSaved`.
