# After an upkeep, a replica's public log could go back

**Found by** a model acting as tester of the fixes to nodes.

**How it showed.** At a follower with a slow disk, `/log/checkpoint` fell to an older checkpoint for up to 10 s after an upkeep. An export then lacked saved changes, and could have a lower serial than an earlier one.

**Cause.** [An earlier fix](export-right-after-a-start-finds-no-checkpoint.md) showed the newest checkpoint only if its epoch's record was stored, and otherwise fell back to the stored checkpoint.

**Fix.** That condition is gone. A record that is not stored yet is served from the chain of the checkpoint that readers see.

**Test.** `TestPublicLogDoesNotGoBackBeforeAnUpkeepsRecordIsStored`.
