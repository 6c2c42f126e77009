# An old disk gave a stolen operator's key its powers back

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A mirror's disk was put back from before it was given a bare key. After a recovery, that key read every document.

**Cause.** A key that the file `operators` lacked took the newest epoch, though the file could be of any age.

**Fix.** The file has the epoch of the last start, and a new bare key takes that. A file of version 1 counts as written in the latest epoch that it names.

**Tests.** `TestDiskFromBeforeARecoveryCannotDateAKey`, `TestFileOfVersion1KeepsItsKeys`.

**Cost.** `cadastre operators v2`. A new bare key, at the first start after a recovery that does not name it, now needs `KEY@EPOCH`.
