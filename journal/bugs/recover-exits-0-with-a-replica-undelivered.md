# `recover` exited 0 though a replica had no seed

**Found by** a model, by reading the manual.

**How it shows.** A replica named with `--deliver` was down. It was listed under `undelivered`, and a script saw success.

**Cause.** The status said only that the epoch was open.

**Fix.** The status is 6.

**Test.** `TestAReplicaThatMissedItsSeedGetsItFromASecondRunAndKeepsIt`.
