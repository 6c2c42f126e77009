# An export's refusal no longer named the witnesses

**Found by** `TestADroppedCopyIsNotExportedOnceTheWitnessesHavePassedIt`, before any release. dcd08a5f caused it.

**How it showed.** With the mirrors and replicas down, and only a stale node in reach, `export` said that no copy held a checkpoint's log. It did not say who showed that checkpoint, or how to export the stale copy.

**Cause.** The witnesses now give a whole note without the mirrors, so it became the head, and the export failed one step later.

**Fix.** That failure gives the same refusal if the witnesses gave the head. The test is unchanged.
