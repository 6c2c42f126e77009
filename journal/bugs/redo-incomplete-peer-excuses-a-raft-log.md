# A peer that lacked a saved document excused the deletion of a Raft log

**Found** by a model acting as tester of the repairs to replicas. Its script was lost, and another model showed the bug again on the real programs, from its name.

**How it showed.** With no mirrors, a full replica had a saved document only in its Raft log, beside erased data. A peer came back with no room for that document, caught up and served. The first replica deleted its log, and the leader then lost its disk, and the last copy. With no erasure, the document survived. 0.13.0 deleted the log too, earlier in the run.

**Cause.** [The count of sound peers](redo-full-followers-delete-a-saved-change.md) took in one that had caught up, which brings only entries.

**Fix.** With no mirrors, a replica says that it is stuck until its archive is complete. The first tester's draft asked only whether a fetch had failed. By reading, that misses a fetch which is still running.

**Cost.** With no mirrors, erased data stays in a full replica's Raft log while too many peers are checking their archives, as after their start, or lack a document for good.

**Test.** `TestAReplicaThatMayLackADocumentTellsItsPeersUnlessMirrorsHaveIt`, seen failing.
