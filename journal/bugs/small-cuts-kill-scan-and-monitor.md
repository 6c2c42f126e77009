# Voided sales that cut many small records made every scan and monitor run out of memory

**Found by** a model acting as tester of the fixes to the check of seals.

**How it showed.** 72,000 voided sales each cut 36 nested records of 900 bytes. With 3 GiB of addresses, a scan and the monitor died after three minutes, in the next epoch too.

**Cause.** Any change may take 1 KiB uncounted. The check of seals granted that to each record that a sale cut. The count of work had stopped such a log, until [a scan ceased to count work](honest-sales-hide-a-false-seal.md).

**Fix.** `meter.PutRecord` adds up what all of a change's records grow by.

**Test.** `TestManySmallCutsByOneSaleAreCounted` in `internal/replay`.
