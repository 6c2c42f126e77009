# Anyone could pad a mirror's served checkpoint to 2 MB

**Found by** a model acting as tester of the cosigners, by reading. The model that fixed the mirror reproduced it.

**How it showed.** A fresher copy of the saved checkpoint with junk signature lines was served as it came.

**Cause.** A signed note may have lines by unknown keys, and the mirror kept the sender's bytes.

**Fix.** It keeps only the lines that it verified.

**Test.** `TestStrangerCannotPadTheServedCheckpoint`.
