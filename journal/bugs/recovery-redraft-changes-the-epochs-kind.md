# One mirror that went down changed a sound draft of an earlier release

**Found by** a model acting as second tester of the fixes to recovery.

**How it showed.** In an epoch of the old kind, two trustees had signed a record of version 2. This release worked it out again as version 1, and refused their copies. A mirror that came back did the reverse.

**Cause.** [Working it out again](recovery-needless-redraft-strands-signatures.md) let a new roll call choose the version.

**Fix.** Such a draft keeps its version, as one of this release does.

**Test.** `TestADraftOfAnEarlierReleaseKeepsItsVersionWhoeverIsUp`, seen failing.

**Cost.** A wrong draft of version 1 is replaced by another of version 1. An upkeep can change over later.
