# `erasures draft` blamed honest mirrors, and missed a new erasure

**Found by** a model tester of release 0.17.0, as `listed-erasures-draft-blames-honest-mirrors`. Two others left the second half as a lead.

**How it showed.** Between a recovery and the start of a new replica, the command exited 6, drafted nothing, and said that each mirror listed erasures which the log did not hold.
Within about 2 s of a saved erasure, it said that none waited, and exited 0.

**Cause.** It took the saved log to be the newest checkpoint at a mirror. Mirrors have none after a recovery until a leader has run, and learn of each one a round late.

**Fix.** Like the mirrors themselves, it takes the latest recovery's head as saved. It asks the replicas too how much is saved, and waits for each mirror to know as much. With no log at all, it says so, and blames no list.

If every replica is down just after a save, no node that it asks knows of that. The next draft has the erasure.

**Test.** `TestDraftHasAnErasureThatWasOnlyJustSavedAndKeepsItBetweenEpochs`, seen failing in both halves.

**Cost.** A draft just after a change takes up to 2 s longer, and one with a silent replica 5 s.
