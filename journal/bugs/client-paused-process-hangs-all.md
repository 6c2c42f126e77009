# One stopped client hung every other that shared its memory

**Found by** a model acting as tester of the client.

**How it showed.** `lookup --timeout 2s` still waited after 30 s.

**Cause.** Even reading the head took a `flock` with no deadline.

**Fix.** The head is read without the lock, and the reader syncs the directory, in case the writer has not yet. A writer tries the lock until
the call's deadline, and the error names it.

**Test.** `TestStoppedProcessOnTheSameMemoryHoldsNoCallPastItsTimeout`.
