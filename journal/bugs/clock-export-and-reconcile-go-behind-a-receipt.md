# `reconcile` and `export` went behind a checkpoint that their memory had

**Found by** a model acting as tester of the core of 0.13.0.

**How it showed.** The replicas went down just after a change was saved at 1:9. `export` wrote 1:7, and `reconcile` found nothing to do there. Both exited 0.

**Cause.** They took the newest checkpoint that the nodes showed, and a mirror's is a round old. [Asking the cosigners](export-trails-the-witnesses.md) (73ea2fe2) had ended that case. With the witnesses down too it still showed, since nothing looked at the client's memory.

**Fix.** A replay that ends before the memory's checkpoint is refused. That holds for `reconcile` always, and for `export` and `route compare` without `--source`, which names a copy to take as it is.

**Test.** `TestAReplayDoesNotGoBehindTheCheckpointInItsMemory`. The find's script, changed to stop the witnesses too, failed before the fix and passed after it.

**Cost.** `reconcile` at a replica that trails must be run again. An export opens the default memory, and goes on without one that it cannot open. It does not write its own checkpoint there: `--dir` is what keeps one export from going behind another.
