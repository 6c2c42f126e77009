# With one mirror down, an audit accused the honest ones

**Found by** a model acting as tester of the record of requests, in a random run. 0.13.0 shows it too.

**How it showed.** A recovery had voided an entry whose document was erased. An audit then exited 0 with all mirrors up, and 4 with one down.

**Cause.** [The earlier fix](record-audit-accuses-mirrors-for-ever.md) took the blame back only for the documents that the report lists. One that an unread source may hold is not listed, nor is one past the list's limit.

**Fix.** The blame is taken back before the list is shortened.

That was not done for a voided erasure whose entry stands. Its alarm comes from the list, so an unlisted loss would have raised none.

**Cost.** None.

**Test.** `TestNoSourceIsBlamedForAQuarantinedDocumentThatIsNotListed`, seen failing in both ways. The tester's script now passes.
