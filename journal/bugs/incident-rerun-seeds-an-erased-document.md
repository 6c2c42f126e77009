# A later run put a document in the seed that the new epoch had erased

**Found by** a model acting as tester of the tools of an incident, which left it as a lead.

**How it showed.** An old replica or disk still had the document, and no mirror gave it, so it was handed on.

**Cause.** Handing on left out only the erasures up to the head. Later ones were sought afterwards, and only for absent documents.

**Fix.** `LaterErasures` answers for both. It replays the new entries only if one of them asks to erase a document in question. An invalid erasure keeps nothing out.

**Cost.** A run that hands documents on reads the new epoch's entries once more.

**Test.** `TestALaterRunPutsNoDocumentInTheSeedThatTheNewEpochHasErased`, seen failing.

**Left.** No erasure reaches what a seed holds already, as with a backup. No node writes to a seed, and docs/limits.md says so. No change was tried.
