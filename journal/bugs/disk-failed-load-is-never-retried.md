# Damaged replicas that started before the mirrors never served again

**Found by** a model acting as tester of disks.

**How it showed.** Every replica had a flipped bit in its tail, and the mirrors came up a few seconds later. No replica served until one was
restarted.

**Cause.** Only `load` fetches the stored checkpoint's entries from the mirrors, and `boot` called it once. A lone replica exited instead.

**Fix.** `boot` loads again while it has no line, and a lone replica with a sound checkpoint waits too.

Two more failures were retried too late or never. The archive's pause between repairs grew to an hour, and stops at 30 s; a segment that nobody can
supply is therefore read again that often. One damaged file of another log kept a witness from starting; it refuses only that log, and reads the file
again at each request.

**Test.** `TestDamagedReplicasThatStartBeforeTheMirrorAreRepairedFromIt` in `internal/replica`. `TestDamagedFileOfAnotherLogStopsOnlyThatLog` in
`internal/witness`. The archive's pause has no test.
