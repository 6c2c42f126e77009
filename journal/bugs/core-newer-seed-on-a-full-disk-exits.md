# A replica on a full disk exited if its seed was newer

**Found by** a model acting as tester of the fixes to nodes. No release had it.

**How it showed.** It was restarted with no room and a backup as `--seed`, and exited 1.

**Cause.** [Using a newer seed](ops-newer-seed-is-ignored.md) rewrites the list of copies, and a failure was final.

**Fix.** It warns, and goes on without the seed until its next start.

**Test.** `TestReplicaStartsThoughItCannotListANewerSeed`, which makes that write fail by the name of the seed, and fills no disk.
