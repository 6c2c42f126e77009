# One 503 made `audit --scan` call a rewritten mirror true to its end

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A proxy answered one `GET /log/extent` with 503. The scan exited 0, and missed the forged entry after the mirror's checkpoint.

**Cause.** `tiles.Dial` took any status but 200 to mean a plain tiled log with no `extent`, and took the size from the checkpoint.

**Fix.** Only 404 and 403, which stores of objects give for a missing file, mean that. Any other is an error, so the source counts as unread.

**Test.** `TestAPassingErrorDoesNotHideALogsTail`, seen failing. The tester's script passes.
