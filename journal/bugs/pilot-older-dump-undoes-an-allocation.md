# An older delegated file undid today's allocation

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** A block that the registrar had just transferred went back to the pool, with status 0.

**Cause.** Only a record's date was compared with the file's period, and a transferred holding has no record.

**Fix.** Such a holding counts with the date that an export gives it, which is that of its transfer.

**Test.** `TestReconcilingStopsAtWhatNobodyDecided`.

**Cost.** None.

**Still open.** Numbers in the pool count only if they would leave the registry. Otherwise a run that was killed between adding numbers and allocating them could not be repeated. So an older file still undoes a return to the pool.
