# The JavaScript example went back after a restart

**Found by** a model that compared the [promises of 0.4.0](../promises-of-0.4.md) with the code. A test showed it before 0.14.0.

**How it shows.** One process reads a checkpoint of 6 entries. The next takes one of 4 from a replica that is behind.

**Cause.** It keeps its checkpoint only in memory, as its comment and the manual say.

**Fix.** `memory.mjs` keeps each new checkpoint before it is used, as the name of an empty file in the Go client's directory. A new client starts from the largest. Node has no `flock`, and with one file that is replaced, a slower process could overwrite a newer checkpoint.

**Test.** `TestJavaScriptDoesNotGoBackAfterARestart`, seen failing, with an older checkpoint and two forks.

**Cost.** One `fsync` for each checkpoint, and a directory that it can write. Processes that run at once read each other's checkpoints only as they start.
