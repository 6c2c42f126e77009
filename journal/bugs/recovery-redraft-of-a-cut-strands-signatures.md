# A late answer changed a sound cut that an earlier release had drafted

**Found by** a model acting as second tester of the fixes to recovery.

**How it showed.** Two trustees had signed when a witness came back with a checkpoint inside the lost part. The draft gained an `abandoned` line, and their copies were refused.

**Cause.** [The first fix](recovery-needless-redraft-strands-signatures.md) put back the old answers, and not the branches that follow from them.

**Fix.** It puts those back too, if the head, ruling and roots are the same, and both drafts are cuts or neither is. A late answer that moves the head still changes the draft.

**Test.** `TestACutOfAnEarlierReleaseStaysTheSameAfterALateAnswer`, seen failing.

**Cost.** None.
