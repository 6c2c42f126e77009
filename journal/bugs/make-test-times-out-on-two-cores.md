# `make test` failed on two cores

**Found by** the model that led the fixes, on its first run of the whole suite on two cores, at release 0.6.0. Other work kept the rest of the machine busy.

**How it showed.** After 30 minutes, `go test` ended `internal/recovery` with "test timed out". No test had hung or failed: the two that were running had begun seconds before. Every other package passed.

**Cause.** The Makefile gave each package 30 minutes on any machine, and that one needs 42 minutes of processor time. Half of it goes to 40 witnesses' signatures on the checkpoints that they retain.

**Fix.** With fewer than 16 cores, a package gets three hours. That timeout only ends a package that hangs. No test's own limit changed.

**Test.** `taskset -c 0,1 make test`. It takes over an hour, so CI does not run it.
