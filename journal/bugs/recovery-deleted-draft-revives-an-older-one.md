# Deleting a damaged draft completed an older one that lacked the ruling

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** One trustee's copy of each of two drafts lay in the inbox. With `record` deleted, the run took the older.

**Cause.** Nothing but that file said which draft was the latest, so `wantedAgain` took the first copy.

**Fix.** The [intent](../intent.md) names the latest draft. An older one without a quorum is taken only if it has the options and the ruling that are asked for.

**Test.** `TestADeletedDraftBringsBackItsOwnCopyAndNoOlderOne`, seen failing.

**Cost.** None.
