# A stitched chunk that was damaged after the audit went into the seed

**Found by** a model following up earlier testers' leads.

**How it showed.** One bit flipped in `stitched/` between an audit and the recovery. The seed lacked 256 entries.

**Cause.** The file was linked into the seed if the roots in its header were right.

**Fix.** Every chunk in such a file is hashed before the link, and its tiles' hashes are compared. If any is wrong, the segment is
written anew from proven entries. That costs one more read of what was stitched.

**Test.** `TestAStitchedChunkThatWasDamagedSinceIsStitchedAgain`.
