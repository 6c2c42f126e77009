# An erasure that was passed on and then voided has each audit exit 4 (no fault)

**Found by** a model acting as tester of the tools of an incident, which left it as a lead.

**How it showed.** The trustees passed a member's erasure on to the mirrors, and a later ruling voided it. Each audit then said that one document was lost.

**Why it stays.** That is true: the entry stands, the erasure does not, and no node has the document. To excuse it would hide the very loss that a thief with the member's key was after. An erasure that stands ends it, for audits and backups alike. The manual now gives that step.

**Not reproduced.** The tester once saw `recover` keep exiting 6, with three replicas at 503, and kept no data. Here, with three replicas, it exits 0 and they serve.

**Test.** `TestARegistryGetsOverAnErasureThatWasPassedOnAndThenVoided`, which passed with no change.
