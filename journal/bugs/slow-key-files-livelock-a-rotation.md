# With slow key files, a rotation of the log key never ended

**Found by** a model acting as tester of the further fixes to nodes and clients.

**How it showed.** Key files took over 2 s to read at every replica. The epoch was fenced, and leaders resigned in turn for as long as the mount was slow.

**Cause.** [A fix](hung-key-file-stops-a-rotation.md) had a leader resign after 2 s, and kept the key that the read gave later. It kept only one, so the new key put out the old, which the next leadership needed.

**Fix.** A replica keeps every log key that it has needed.

**Test.** `TestReadingTheNextLogKeyKeepsThePresentOne`, seen failing, and the tester's script.
