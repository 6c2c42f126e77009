# A cosigner on a full disk said that it was well

**Found by** a model acting as tester of the core, as a lead.

**How it showed.** It passed `/healthz`, and signed idle checkpoints again.

**Cause.** Neither writes anything, and a failed write was not remembered.

**Fix.** The store remembers it, for a mirror's entries and documents too. Until a probe of 64 KiB can be written, both fail. A disk that fills while nothing is written is not noticed before the next write.

A mirror that stops on a full disk also exits 1, since it cannot seal. That is left: the error is true, and the entries stay in the tail.

**Test.** `TestMirrorWhoseDiskTakesNoWriteIsUnwellAndSignsNoIdleCheckpoint` in `internal/mirror`.
