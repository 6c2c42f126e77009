# A replica with no room for one document deleted its Raft log, and could not rejoin

**Found** by a model acting as tester of [an earlier fix](raft-large-document-holds-back-an-erasure.md), on the real programs. No release has it.

**How it showed.** One of three replicas had 3 MB free, and got a document of 2 MB. Personal data was stored and erased. Half a minute later the leader was killed, and nothing was saved for the 90 s that the script waited. That happened in both runs with no mirrors, and in two of four with mirrors. With 6 MB free, or on 0.13.0, writes resumed at once.

**Cause.** That fix counted a replica as full while a command waited for room, even for the few seconds until a catch-up overtook it. The replica deleted its log, fetched the document into the freed room, and stayed out of Raft. By reading, it could not come back after its minute either: the other replica's log still had the large round, and could not be compacted without a leader.

**Fix.** Such a replica no longer counts as full. It passes over documents that do not fit if there are mirrors, or if a sound majority has saved their round. It then compacts as usual, which removes the erased data.

**Cost.** With no mirrors and no such majority it waits, as it did, and erased data stays in its log meanwhile.

**Test.** `TestADocumentThatDoesNotFitKeepsNoErasedDataInARaftLog`, seen failing. The script passed four runs of four.
