# A batch of old changes, sent again, got no answer

**Found by** a model that checked the promises, twice, on a starved machine: 50 changes from the start of a log of 300,000 entries were unknown after 15 s.

**The first guess** was the list of change IDs, which a replica rebuilds after a recovery. That list leaves out record changes, so it cannot spare their search.

**Cause.** There were two. On a quiet machine, 45 edits that were never saved were enough to keep 47 saved ones from their receipts.

- The search for a change that was never saved passes its whole window, up to 4 million entries. A replica remembered only 131,072 of them, so each such change in a batch read and hashed the window again.
- The Go client gives a replica 3 s and then asks the next. It kept the request open, but only to see whether a refusal may stand, and threw its receipts away.
  Five replicas that each needed over 3 s thus used up the 15 s, though each may have answered within its 10.

**Fix.** A replica keeps 4 sorted bytes of each ID that it has read, for two windows, so all searches share one pass. A long search leaves its request's last 2 s to the changes behind it. The client takes a late reply whenever it comes.
One search for each batch was not built: it would not help the same changes sent one by one.

**Test.** `TestChangesThatWereNeverSavedShareOnePassOverTheirWindow`, `TestReplyCountsThoughTheNextReplicaWasAskedMeanwhile` and `TestChangeThatALateRequestSavesGetsItsReceiptAfterARefusal`, seen failing, and `TestLongSearchLeavesTimeForOthersAndGoesOnAtTheNextTry`.
