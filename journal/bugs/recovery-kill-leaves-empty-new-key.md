# A kill left an empty key file, on which the same command failed for ever

**Found by** a model acting as tester of the recovery.

**How it showed.** Every later run said that `log.key` was no key file.

**Cause.** The file got its name before it was written.

**Fix.** It is written and flushed under a temporary name, and then linked, which never replaces a key. A kill can leave that file,
which only its owner can read. A file system without links keeps a window of one rename.

**Test.** `TestAKeyFileIsNeverSeenHalfWritten`.
