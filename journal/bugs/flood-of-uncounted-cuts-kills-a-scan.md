# A flood of small voided cuts could make a scan run out of memory

**Found by** a model acting as tester of the further fixes to seals.

**How it showed.** After a recovery voided 900,000 entries, mostly sales from records of 800 bytes, `audit --scan` ran out of 3 GiB of addresses.

**Cause.** `Brake.Spend` drops a cost of at most 1 KiB, and `floodedAt` charges a fallen sale only about 700 bytes.

**Fix.** The check of seals counts every byte by which a record grows beyond the change's own fields, with no free 1 KiB. The tables need that free part, since their quick paths count nothing, but the trie has no such path.
A new record is left out, or honest traffic would spend the allowance. The run with 900,000 entries was not repeated.

**Test.** `TestAFloodOfSmallCutsIsCounted` in `internal/replay` checks the seals after 400 such sales, within 128 KiB.
