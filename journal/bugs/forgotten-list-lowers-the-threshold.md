# After a recovery, `watch` counts an ordered key at threshold 1

**Found by** a model acting as tester of the fixes to `watch`.

**Promise.** M30. Medium. New with the commit "Have a watch learn the holder's past from the log, and try each sale once".

**How it showed.** The trustees added a key to a holder with threshold 2. A recovery undid a change to contacts from before the watch's start. A sale by that one key was not flagged.

**Cause.** `forgetList` left an empty list with thresholds of 1, and the later changes still added keys to it. Such a key seemed enough, so the log was not read.

**Fix.** Those changes are doubted, and give nothing until the whole log has been read.

**Test.** `TestAForgottenListDoesNotLowerTheThreshold`.
