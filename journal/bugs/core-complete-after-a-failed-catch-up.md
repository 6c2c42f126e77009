# "The archive is complete" was logged by a node that knew that it was behind

**Found by** a model acting as tester of the core, as a lead.

**How it showed.** A catch-up failed, and the archive then checked what it held and called itself complete. Operators discard other copies on that word.

**Cause.** Entries were expected only for the length of one try. A mirror that could not refill its log had the same mistake.

**Fix.** A replica expects them until it reaches that size, and a mirror until it next cosigns.

**Test.** `TestArchiveIsNotCompleteAfterAFailedCatchUp`, `TestMirrorThatLacksWhatItCosignedIsNotComplete`.
