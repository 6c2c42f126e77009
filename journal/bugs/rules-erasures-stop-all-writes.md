# Each erasure rewrote a whole pack while all writes waited

**Found by** a model acting as tester of the rules, and by two others as `replica-erasures-stop-writes` and `record-erasures-stop-writes`.

**How it showed.** Forty erasures of small documents, in a pack of 200 MB, held every write for over 30 s.

**Cause.** Raft's apply, and a mirror's cosigning, read and rewrote the pack under the store's one lock. So did the daily check and a truncation.

**Fix.** Erasures are left to [the reconciler](../erasures.md), and overwrite only their own frames. Each pack has its own lock. A rewrite in the
background was the first idea: it needs room for a second pack, and takes longer than the promised 30 s on a large one. It remains only for
damaged or mostly blank packs, and holds the lock just while it copies the newest frames. The other members' write took 0.1 s afterwards.

**Test.** `TestErasureThatCannotFinishHoldsUpNoWrite`, `TestErasingASmallDocumentDoesNotRewriteItsPack`, `TestRewriteLosesNoPutAndUndoesNoErasure`.
