# A recovery sent everyone to the old address of a mirror that it replaced

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** The trust file had an address for a mirror, and the roster gave that name a new URL. The new mirror never got the log, so one more fault stopped writes.

**Cause.** `public.trust` and the opening kept every cosigner's address.

**Fix.** Both go by the addresses that outlast the record. The printed replica commands name `public.trust`, which is written before the seed appears. A trust file that already has the record keeps its cosigners' addresses, as the way past a wrong signed URL.

**Test.** `TestARecoveryGoesByTheURLsThatItSignsAndNotByOlderAddresses`.
