# A new country beside a stored status had no mark

**Found by** a model acting as tester of the fixes to the watch and the follower.

**How it showed.** An `ASSIGNED PI` assignment got another country with no registrar's signature, and the watch took it for everyday work.

**Cause.** The filter assumed that no assignment had such a status.

**Fix.** The position names the assignments that may have one: from the import, the log, and a first run's list. Any that came with a purchase may too.

**Test.** `TestACountryIsToConfirmOnlyWhereAStoredStatusMakesItAFact`.

**Cost.** A first run, and the first from an older position, lists the holder's assignments. Until a replica answers that, every country without a status is marked.

**Rejected.** Always marking those. `record sync` creates records by merging, so a file with no status column would page for each new row.
