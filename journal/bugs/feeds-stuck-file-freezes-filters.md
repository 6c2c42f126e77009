# One feed file that hung froze a follower's filters and other files

**Found by** a model acting as tester of routes, feeds and exports.

**How it showed.** While the write of `slurm.json` did not return, `!g` and `vrp.json` kept an ended route, and the status showed no problem.

**Cause.** One loop updated the index and waited for every file.

**Fix.** Each file has a goroutine that takes the newest feed. One that has hung or failed for 10 s is a `problem` in `/v1/status`. A stop waits 5 s for it at most, and a start does not open a pipe to read its checkpoint.

**Test.** `TestAFileThatHangsHoldsUpNothingElse`, seen failing. The script exits 0.

**Cost.** A file may begin 50 ms later.
