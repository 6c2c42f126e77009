# The last replica left never served the last saved round

**Found** by reading, by a model acting as tester of the core under faults. The model that fixed it reproduced it.

**How it showed.** The majority crashed just after a round was cosigned. The replica that was left had no note for it, and the mirrors' note is a round old. A client with that round's receipt could not read until a majority was back.

**Cause.** `lastRound` put a note together from the cosigners only after a fence, and only for a round in the replica's own archive.

**Fix.** It also does so while there is no leader, and fetches the round from any copy. It still executes the round first, so that an intruder's cannot stop a replica that serves reads.

**Cost.** A replica with no leader asks the cosigners once more, each second at first, and then every 10 s. The note comes about 5 s after the crash.

**Test.** `TestTheLastReplicaServesARoundWhoseNoteItNeverGot`.
