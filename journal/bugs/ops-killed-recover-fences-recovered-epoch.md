# A killed `recover`, run again, fenced the epoch that another recovery had opened

**Found by** a model acting as tester of the fixes to the audit and recovery. Release 0.4.0 did not have it.

**How it showed.** `recover` was killed after it had sent the fence, and before it had saved the answers. Colleagues finished the recovery in another directory. The first command, run again, stopped writes in the healthy epoch.

**Cause.** The [fix for a fence that reached nobody](ops-interrupted-recover-fences-old-epoch.md) took a fence with no saved answers for one that had had no effect.

**Fix.** That part is undone: a fence is not drafted again once a recovery has followed. That fix now makes one exception, for a recovery that had ended before the first run.
Comparing the fence with the one in the later record was rejected, since the colleagues may have given another reason.

**Test.** `TestAFenceWhoseAnswersWereNotSavedDoesNotStopALaterRecoverysEpoch` in `internal/recovery`.
