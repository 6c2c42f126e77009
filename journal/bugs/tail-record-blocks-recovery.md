# With a monitor's progress, one wide record ran a recovery out of memory

**Found by** a model acting as tester of the operator's tools, from [a case that had only been read](cut-records-block-recovery.md).

**How it showed.** A voided record spanned 30,000 holdings. With recent progress in `--dir`, `recover` aborted after the fence, on every run.

**Cause.** A short tail was added to the earlier trie by the rules themselves, where no limit on a record applied.

**Fix.** A replay with an [allowance](../counted-allowance.md) always runs in the tables.

**Test.** `TestAShortTailIsCountedToo` in `internal/replay`.
