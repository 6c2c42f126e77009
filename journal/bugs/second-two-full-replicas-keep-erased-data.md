# A majority of full replicas keeps erased data in its Raft logs

**Found by** a model acting as tester of [the fix for one nearly full replica](vault-nearly-full-disk-keeps-erased-data.md). An earlier tester had suspected it.

**How it showed.** Just after an erasure, two of three replicas restarted with 250 kB free and logs of 400 kB. The document stayed in both `raft/wal` files. 0.12.0 shows it too.

**Cause.** A replica deletes its log only while the others save without it. With no majority nobody saves, and there is no room to compact.

**Open** (`TestKnownIssueAFullMajorityKeepsErasedData`). No fix was tried. Deleting those logs could lose a round that has votes; overwriting the document in place might do.
