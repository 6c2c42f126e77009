# Moving a handle turned a resumed watch to another holder

**Found by** a model acting as tester of the client.

**How it showed.** The intruder renamed the victim and enrolled under its handle. The next run exited 0 without the theft.

**Cause.** The handle was resolved afresh, and a position did not say whom it was of.

**Fix.** A position ends with the holder's id. If the handle is gone, the watch stays with that id. If it names another holder, the watch fails: going on would be wrong for a script that passes one position to several holders' watches. Looking in the log for the move was rejected, since an intruder can move a handle in the served state alone.

**Test.** `TestMovingAHandleDoesNotTurnAResumedWatchAway`.
