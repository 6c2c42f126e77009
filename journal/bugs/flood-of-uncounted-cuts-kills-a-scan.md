# A flood of small voided cuts can make a scan run out of memory

**Found by** a model acting as tester of the further fixes to seals. It is open.

**How it showed.** After a recovery voided 900,000 entries, mostly sales from records of 800 bytes, `audit --scan` ran out of 3 GiB of addresses.

**Cause.** `Brake.Spend` drops a cost of at most 1 KiB, and `floodedAt` charges a fallen sale only about 700 bytes.

**Attempt.** There was none, and there is no proof that it cannot be fixed. The check of seals could count growth with no free 1 KiB.

**Test.** `TestKnownIssueAFloodOfSmallCutsIsNotCounted` in `internal/replay/stage` shows the uncounted growth, and does not run a scan.
