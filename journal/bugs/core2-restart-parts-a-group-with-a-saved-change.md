# After a restart, a saved change stopped its group

**Found by** a model tester of the work that became 0.18.0, as `core2-restart-parts-a-group-with-a-saved-change`.

**How it showed.** Sent again beside a new and valid change, it was answered `saved`, and the other was refused for good.

**Cause.** The leader looked in the old log only after the rules had refused the repeat, and the group with it.

**Fix.** It looks first, for any change of a group that is older than its memory.

**Test.** `TestASavedChangeStopsNoGroupAfterARestart`.
