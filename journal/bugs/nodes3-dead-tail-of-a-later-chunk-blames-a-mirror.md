# After a cut, a tail that was set aside in a later chunk makes an audit blame a sound mirror

**Found by** a model tester.

**How it showed.** A mirror healed one flipped bit just after entry 65,536, which left `0000001.tail.damaged`. Later a recovery
cut the log at entry 21, and the mirror followed. An audit with its directory as a source then said "true to the head, then 66091
later entries", and counted 584 changes that the cut gave up as unwitnessed. With the mirror one round behind, it said
"DEPARTS at entry 31 of its 66122" and exited 4. With 0.18.0, or without the flipped bit, each audit exits 0 and lists nothing.

**Cause.** `Copy.addSetAside` knows a branch that the node has left only by a frame that contradicts the tail of the same chunk,
or by that chunk's segment. After a rewind into an earlier chunk there is neither, so the file becomes the chunk's tail and sets
the copy's size. The entries between are absent, and count as different. That lasts until the log reaches the chunk again.

**Caused by a fix:** yes, c620e2d4, of `record-restart-hides-a-damaged-tail`.

**Fix.** A cut of the log adds `.left-*` to the names of the files of its chunk and later ones, and no reader takes those. An undamaged tail would lose the same entries.

In a directory that an earlier release cut, such a file looks just like the last tail of a node that lost its tree file and its segments, which may be the only copy.
A mirror knows better once it [cosigns a new checkpoint](tails-cut-at-the-damage-leaves-a-dead-tail.md), and leaves the file then. In any other directory it is still read,
until its keeper moves it away (`TestKnownIssueADeadTailThatAnEarlierReleaseLeftExtendsTheLog`). The node does not serve it.

**Test.** `TestADeadTailOfALaterChunkDoesNotExtendTheLog`.
