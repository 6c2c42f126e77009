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

**An idea for a fix.** Have a rewind give the files that reach past it a name that no reader takes. For directories that were
rewound earlier, let a file that follows a gap supply entries, but not say where the source departs or ends.

**Test.** `TestKnownIssueADeadTailOfALaterChunkExtendsTheLog`.
