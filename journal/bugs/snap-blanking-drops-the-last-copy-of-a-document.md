# Blanking an erased document's round dropped the last copy of another

**Found** by a model that looked for other ways [in which a Raft log is replaced](raft-snapshot-drops-the-last-copy-of-a-document.md), on the real programs. 0.13.0 has it.

**How it showed.** With no mirrors, one round brought personal data and 300 KB of evidence. Both followers had room for it only in their Raft logs. The personal data was erased. All replicas were killed, the leader lost its disk, and the followers started with room. The evidence was gone. With no erasure it survived, as it did in a round of its own.

**Cause.** A start rewrites the log, with a blank in place of each whole saved round that has an erased document. That comes before any command is applied.

**Fix.** Such a start first stores the other documents, as before a snapshot, and at the same cost.

**Test.** `TestMachineSeesCommandsBeforeAndAfterTheyLeaveTheLog`, seen failing.

**A further cost,** seen by a model acting as tester of this fix, on the real programs. With no mirrors, the stored documents take room that the rewrite needs. Both followers restarted with 450 KB free, and 300 KB of evidence only in their Raft logs, in one round with erased data. They stayed out of Raft, and writes stopped, in 6 runs of 6. On 0.13.0 that happened in 3 of 5, probably when the archive's fetch came first. Writes resumed within 2 s of making room, and nothing was lost. With 700 KB free, with no erasure, or with mirrors, they rejoined at once. This was left as it is: if the rewrite came first, a crash after it could lose the document.
