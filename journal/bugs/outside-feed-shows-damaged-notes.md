# One flipped bit in a chronicle put false values in a feed

**Found by** a model tester of release 0.17.0, as `outside-feed-shows-damaged-notes`.

**How it showed.** 17 of 120 flipped bits gave a feed with an altered name, range or value.

**Cause.** The files were packed without Zstandard's checksum, as other callers hash what they unpack. The chronicle did not.

**Fix.** Its files, `skips` too, have the frame's checksum, and one that fails counts as absent. The format's name stays, since earlier releases read and check such frames. Files that they wrote still open, and have no protection until they are written again.

**Test.** `TestNoFlippedBitGivesAFalseNote` flips every bit. `TestTheNotesOfRelease0170AreRead` keeps the old files open.
