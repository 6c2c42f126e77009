# The JavaScript example goes back after a restart (open)

**Found by** a model that compared the [promises of 0.4.0](../promises-of-0.4.md) with the code. A test showed it before 0.14.0.

**How it shows.** One process reads a checkpoint of 6 entries. The next takes one of 4 from a replica that is behind.

**Cause.** It keeps its checkpoint only in memory, as its comment and the manual say.

**Untried.** It could take a file for the checkpoint. The test would then have to name one.

**Test.** `TestKnownIssueTheJavaScriptExampleGoesBackAfterARestart`.
