# On a full disk, a rewind cut below what the mirror had cosigned

**Found by** a model acting as tester of the cosigners.

**How it showed.** Junk and rewinds in turn filled an 8 MB disk with branches. The rewind that failed halfway left an empty
log.

**Cause.** Any error from the cut was taken for damage, and answered by cutting to the chunk's start, which needs no room and
was not compared with what must stay.

**Fix.** A cut that fails changes nothing, and its copy is removed. Only a chunk that reads as damaged is cut at its start,
and not below what must stay. The one exception is a mirror that has yet to join a recovery's epoch: the recovery's seed may
be the only whole copy, and refusing would block the recovery. An epoch may leave 64 branches, and further ones are refused.

Documents that no entry names are [a bug of their own](mirror-keeps-documents-that-no-entry-names.md).

**Test.** `TestFailedRewindLeavesWhatWasCosigned`, `TestDeadBranchesAreLimitedAndNeverPruned`.
