# Behind a load balancer, an export lost the server that had shown its checkpoint

**Found by** a model acting as tester of the changes for load balancers, under faults.

**How it showed.** 14 of about 1,200 runs of `export --source URL` failed with "no copy holds the log", while one of three followers trailed.

**Cause.** An export opens each source twice. The second opening could meet a follower with an older checkpoint, and a log to match, so [nothing was repeated](sdk-watch-is-blind-behind-a-balancer.md).

**Fix.** The second opening seeks a log as long as the checkpoint that the first one showed.

**Test.** `TestAnExportSeeksTheServerThatShowedItsCheckpoint`.

**Cost.** A round trip for each server that trails.
