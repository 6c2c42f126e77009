# Of two exports with one `--dir`, the slower put the file and the progress back

**Found by** a model acting as tester of disks and files.

**How it showed.** A paused export was overtaken by the next, and then replaced its output. Both exited 0.

**Cause.** The export took no lock.

**Fix.** It holds one from before it reads until it has saved.

**Test.** `TestAnExportDoesNotOvertakeAnotherInItsDirectory` in `internal/e2e/sources`.
