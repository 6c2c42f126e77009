# A ruling that was deleted with its draft came back unannounced

**Found by** a model acting as tester of the fixes to recovery. Commit 5fcf9d75 caused it, and no release has it.

**How it showed.** An operator withdrew a mistaken ruling by deleting its file and the unsigned draft. The next run voided the honest change all the same.

**Cause.** [The fix for a deleted draft](recovery-deleted-draft-drops-the-ruling.md) guessed why the draft was gone.

**Fix.** The run does not guess. It stops, and asks for the ruling or an empty one.

**Test.** `TestTheRulingOfADeletedDraftIsNeitherDroppedNorKeptUnasked`, seen failing.
