# A document erased in the new epoch was reported missing, and honest mirrors were blamed

**Found by** a model reproducing known issues.

**How it showed.** The trustees ordered a document erased before the recovery had checked it. The findings listed it as missing, with all three mirrors under `bad_in`.

**Cause.** Documents are checked after writes resume, and only erasures within the head excused one.

**Fix.** If any document is absent, the copies and mirrors are opened again. One that an entry past the head asks to erase, under a fully cosigned checkpoint that continues the head, goes under `erased_later`.
At first that entry was not judged, which was [a bug of its own](ops-forged-erasure-hides-a-lost-document.md). A plain audit of a live registry has the same race, and does the same.

Past 1,048,576 absent documents, erased ones were counted as missing too, since a count cannot be corrected once the erasures are known. Such a segment is now checked after the replay.

Other limits of the findings stay as they were: they list the newest 100,000 of the registrar's actions, and a flood can crowd a forgery of its own kind out of the report. `explain` has all of both.

**Test.** `TestADocumentErasedInTheNewEpochIsNotMissing`, `TestErasedDocumentsAreNotMissingPastWhatACheckRemembers`.
