# A resumed `watch` never revises the seller's record from before a purchase

**Found by** a model acting as tester of the further fixes to `watch`.

**Promise.** M31. Low. 0.6.0 has it too. The guide stated the limit, but also that every printed change is revised.

**How it showed.** A watch that caught up printed the seller's record as `not_held`, and then the purchase. A recovery voided the record, and no later run said so.

**Cause.** A resumed watch searched each number's history only from the purchase on.

**Fix.** It searches all of that history.

**Cost.** More pages of history, once for each recovery. A position does not say where the first run began, so a change that was set aside and that no run printed may appear as `REVISED`, as the holder's own already could.

**Test.** `TestAResumedWatchRevisesARecordFromBeforeAPurchase`.
