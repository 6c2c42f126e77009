# An operator with no room downloaded the log while writes were stopped

**How it showed.** With `CADASTRE_COPY_LIMIT` at a sixth of the log, `recover` pulled the other five sixths twice before its fence, and once after.

**Cause.** A recovery makes sure that the sources still hold what its own copy lacks, and could do that only by downloading it.

**Fix.** A chunk for which there is no room [leaves a challenge](../what-a-check-fetches.md#an-operator-with-no-room), which a node answers. Those are synced, so that a loss of power does not bring the download back.

**Test.** `TestWhatThereIsNoRoomForIsNotDownloadedToSeeThatItIsStillHeld`.
