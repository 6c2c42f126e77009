# `audit --scan` called a flawless copy damaged once a chunk had over 128 MiB

**Found by** a model acting as tester of the replay.

**How it showed.** With long remarks in 65,536 changes in a row, the copy that supplied the chunk was called damaged, and the
others were never checked there.

**Cause.** The scan read in haste, and took a read that met the limit for a wrong one. The success of the patient read then
cleared the note that would have excused it.

**Fix.** A scan reads again without haste when a read is cut short, and only a different chunk is damage. The first fix left the
second copy `unread`: the check of seals read it in haste once more, and that failure replaced the success. What a patient read
found is final. A plain audit does not call a source unread for a large chunk that it claims and another supplied. A scan can be
held up by a slow node, as it could not before.

**Test.** `TestAScanReadsAChunkThatIsTooLargeForHaste`.
