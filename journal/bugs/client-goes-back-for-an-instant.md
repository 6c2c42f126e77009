# A busy client could read from before a change for which it had a receipt

**Found by** a model that read the client for the cause of [five wrong answers](../cost-of-0.12.md) in one load run. Their texts were not kept, so that this was their cause is an inference.

**How it showed.** With a pause of 1 ms at the place, 336 of 90,000 lookups came from before an acknowledged update. That breaks P2.

**Cause.** `setNewest` put a head among the recent ones before it made it the floor. In between, a submission could find that head and return its receipt, and the next lookup still accepted an older checkpoint.

**Fix.** The floor moves first. The load now keeps the text of each wrong answer, with its replica and checkpoint.

**The same order of steps elsewhere.**

- While a client saved a head, its calls skipped the look at the head file. Another process could already read that file and show the head, so a lookup with the same memory could be answered from before a watch's event. Calls now wait from the renaming until the directory is synced. Any call that is answered at the new head waited for that already.
- A late reply about an earlier epoch's fence could replace the latest fence, so that answers stopped showing it. Only a later epoch's now does.
- Read and found right: `watch` remembers a checkpoint before it reports from it, and stores a position after. The JavaScript client syncs its memory before it returns a head. A replica stores its view once, and only for a cosigned state.

**Tests.** `TestNoHeadIsHandedOutBeforeItIsTheFloor`, `TestAWriterDoesNotAnswerFromBeforeAHeadThatOthersCanRead`, `TestALateFenceOfAnEarlierEpochDoesNotHideTheLatest`.
