# A flipped length passed the check, and the next seal cut the chunk

**Found by** a model acting as tester of the replicas.

**How it showed.** The node logged `the archive is complete`. After the next seal, 64,768 entries of the first chunk were gone
from that disk.

**Cause.** Reads went by the block table, and a seal copied only as many bytes as the header said.

**Fix.** The check compares the two lengths and rewrites the segment. A seal keeps the longer, since the bit may flip after the
check.

**Test.** `TestCheckMendsWhatItsOwnReadsWouldNotMeet`, `TestAFlippedLengthDoesNotCutAChunkAtTheNextSeal`.
