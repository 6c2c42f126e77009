# `record sync` forgot a step that was then saved

**Found by** a model tester of the work that became 0.18.0, as `clients2-sync-forgets-a-step-that-is-still-saved`.

**How it showed.** During a hold, after the same key had submitted an earlier draft, the sync exited 0. The mistaken step arrived later.

**Cause.** Any write since the step's drafting was taken to bar it. The leader passes a key's own.

**Fix.** The write's entry is read, and bars the step only if it is another key's or has a later stamp.

**Test.** `TestAnEarlierDraftOfTheSameKeyDoesNotSettleARefusedStep`.
