# A frame inside a member's entry hid the rest of a damaged tail

**Found by** the model that fixed `replay-tail-not-read-past-damage`.

**How it showed.** In a unit test, an entry held the bytes of a frame with the last position, and one bit of its own head flipped.
The copy showed none of the later entries.

**Cause.** After damage the scan believed the first head with a good checksum, which anyone can compute, and positions could only
rise.

**Fix.** Frames after damage are held back until they have run on for longer than an entry can, and give way to a later frame that
claims their position. A held frame with a bad checksum is not skipped over. The price is that a forged frame at a second damaged
place can displace the held ones, when the two places are within 64 KiB.

**Test.** `TestAFrameInsideAnEntryHidesNoLaterOnes`.
