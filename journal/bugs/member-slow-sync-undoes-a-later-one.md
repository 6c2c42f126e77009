# A slow `record sync` overwrote what a later run had saved

**Found by** a model acting as tester of the members' commands.

**How it showed.** A run of 2,100 wrong rows waited for its first request, while a run of the corrected file finished. The first then wrote 101 wrong rows over those.

**Cause.** Each request was stamped and noted only in its turn. The later run could not see those steps, and they outranked its own.

**Fix.** Every step is stamped, signed and noted before the first is sent. Commands from one memory take turns from their first read of the registry until then, so that a run with slow reads is not overtaken unseen either. Each note has a name of its own, since two runs can make the very same change.

**Test.** `TestASlowSyncDoesNotUndoALaterOne`, `TestTwoRunsKeepTheirOwnNotesOfOneChange` and `TestSyncsFromOneMemoryPlanInTurn`.

**Cost.** The first request waits for all signatures. A second command waits, and says so, while the first reads the registry. If a key fails to sign, nothing is sent.
