# A full disk became a refusal that offered to give entries up

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A replica gave the last witnessed round, and `recover` could not write it. It exited 2, `missing-entries`, with a `give_up` for that round.

**Cause.** The write's error was logged, and the run went on as if the replicas had nothing.

**Fix.** It ends the run as an error.

**Test.** `TestAnOpenRoundThatCannotBeWrittenIsAnErrorAndNoRefusal` in `internal/recovery`.
