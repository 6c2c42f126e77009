# Every audit accused all the mirrors of losing a quarantined entry's document

**Found by** a model acting as tester of the record of clients' requests.

**How it showed.** The trustees passed on an erasure, and a later recovery voided both it and the entry that brought the document. Each audit then exited 4.

**Cause.** The audit excused only an erasure that stands, while nodes and backups also excuse a quarantined entry.

**Fix.** A quarantined entry's document that no source has is listed as missing, and counted against none.

**Tests.** `TestNoSourceIsBlamedForAQuarantinedDocumentThatIsNowhere`.

**Cost.** None. If only the erasure is voided and the entry stands, the sources are still said to have lost the document.
