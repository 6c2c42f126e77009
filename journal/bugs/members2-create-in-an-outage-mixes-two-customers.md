# A creation in an outage mixed two customers' fields

**Found by** a model tester, as `members2-create-in-an-outage-mixes-two-customers`.

**How it showed.** One `record create` exited 3 while the witnesses were paused. A second, for another customer, exited 0 and merged into the first.

**Caused by a fix?** No. The fix in 400ea367 was incomplete.

**Cause.** The turn ended with the process, and the second creation read only the last checkpoint.

**Fix.** In its turn a creation asks [`Client.Awaited`](../one-overtaking.md#unsettled-changes), and exits 3 if another is on its way. So do `contact add`, and `change submit` of a creation. A sync could mix a record with a creation too, and now cannot plan between that one's checks and its note.

**Test.** `TestNoCommandTakesEffectTwiceOrUndoesAColleague`, `TestACommandSeesEveryKindOfNote` and `TestNoSyncPlansBetweenACreationsChecksAndItsNote`.
