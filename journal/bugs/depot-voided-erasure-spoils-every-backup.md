# An erasure that was passed on and then voided keeps every sign of loss on (open)

**Found by** a model acting as tester of backups. An earlier one had left it as a lead.

**How it showed.** A stolen key erased a document, the trustees passed that on to the mirrors, and a later ruling voided it. From then on no replica called its archive complete, each backup exited 4, and each audit exited 4 and blamed a mirror.

**Cause.** Only an erasure that stands excuses an absent document. The document is truly lost, and it is right to say so. But the mirror did as it was told, and nothing says what ends the alarms.

**The way out.** An order to erase that document again, which the manual now gives. `TestAnOrderEndsTheAlarmsOverAnErasureThatWasPassedOnAndThenVoided` shows it for audits and backups.

**No fix was tried.** To excuse every voided erasure would be wrong: one that was not passed on leaves the document at the mirrors, and nodes must go on seeking it. Only the trustees' statement tells the two apart, and only the mirrors that took it have that.
Replicas, new mirrors, backups and audits would each have to fetch, check and keep it.

**Not reproduced.** The first tester once saw `recover` keep exiting 6, with three replicas at 503, and kept no data. In this test, with three replicas, it exits 0 and they serve.

**Test.** `TestKnownIssueAMirrorIsBlamedForAVoidedErasureThatItHadToObey` is expected to fail.
