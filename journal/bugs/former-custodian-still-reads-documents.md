# A former custodian read the documents of a holder that the appointment had missed

**Found by** a model that reviewed the open bugs of 0.14.0.

**How it showed.** `reconcile` enrolled a holder while the trustees signed the next appointment. The old key then fetched a document that an order added later.

**Cause.** The leader refused a former custodian's changes, but a request for a document asked only whether the key was a contact.

**Fix.** Both ask `rules.FormerCustodian`. So the custodian also reads nothing once a claim has begun.

**Test.** `TestAFormerCustodianReadsNoDocumentOfAHolderThatTheAppointmentMissed`, seen failing.
