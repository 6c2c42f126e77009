# A document that did not fit kept the last free space

**Found by** a model acting as tester of the mirrors.

**How it showed.** With 2 MiB free, a mirror was sent 4 MB. Half stayed in the pack, and the mirror had no room for the fence, even after a restart.

**Cause.** A failed append left its torn frame until the next append to that pack.

**Fix.** A failed append cuts the pack back at once, at mirrors and replicas. That also removes the whole frames of a failed upload, which were never synced.

**Tests.** `TestDocumentThatDoesNotFitLeavesNothingBehind`.

**Cost.** None.
