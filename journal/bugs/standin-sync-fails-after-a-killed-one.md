# A sync failed after a killed one, although all its rows were saved

**Found by** a model acting as tester of syncs, with random files and kills. 0.13.0 has it, and 0.12.0 does not.

**How it showed.** A killed run left a row's creation unknown. The next file had a row that crossed it and replaced a record. That run exited 2, and the one after it passed.

**Cause.** To keep the lost row out, the run creates and deletes it. But a row that replaces a record [goes first](sync-prunes-for-a-row-that-is-refused.md), so the leader refused both steps.

**Fix.** A lost creation that any row crosses gets no such steps, since the row keeps it out. Its note stays, for a later file.

**Test.** `TestALostRowThatTheNextFileCrossesFailsNoRun`, seen failing.
