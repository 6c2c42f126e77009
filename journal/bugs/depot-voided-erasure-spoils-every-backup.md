# An erasure that was passed on and then voided keeps every sign of loss on

**Found by** a model acting as tester of backups. An earlier one had left it as a lead.

**How it showed.** A stolen key erased a document, the trustees passed that on to the mirrors, and a later ruling voided it. From then on no replica called its archive complete, each backup exited 4, and each audit exited 4 and blamed a mirror.

**Cause.** Only an erasure that stands excuses an absent document. The document is truly lost, and it is right to say so. But the mirror did as it was told, and nothing said what ends the alarms.

**Fix.** If no source has a document that a quarantined erasure names, an audit blames no source. It still exits 4, and names the document, the erasure and the two ways out. It needs no statement of the trustees: without one, an honest mirror would have the document.

Both ways out were run on the real programs. One mirror that starts empty, with an older backup as its `--seed`, made all nodes complete. So does an order to erase the document again.

**A wrong guess.** Only to drop the blame would have had the audit exit 0, since a missing document raised the status only by way of a source.

**Cost.** While a source is blamed for a missing document, an audit goes through the quarantine once more for each report.

**Not reproduced.** The first tester once saw `recover` keep exiting 6, with three replicas at 503, and kept no data. In these tests, with three replicas, it exits 0 and they serve.

**Test.** `TestAnAuditNamesAVoidedErasureAndBlamesNoMirrorThatHadToObeyIt`, seen failing, and `TestAnOrderEndsTheAlarmsOverAnErasureThatWasPassedOnAndThenVoided`.

## Why no fix exists

This is for the rest: until someone acts, no replica is complete, and audits and backups exit 4. No erasure reaches a backup. In one history a backup from before the theft lies on a shelf, and in the other none is left.
Every node holds the same log and the same statement of the trustees in both. In the second the alarms should end. In the first they must not: operators throw old backups away on the word "complete", and that would finish the thief's erasure.

Only a person can tell the two apart, and the order to erase again is that person's word. To let the trustees' statement excuse the document would choose the second history for all.

`TestNoBackupPassesForWholeWhileAVoidedErasureHasCostADocument` keeps those alarms. The loss itself is [an open bug](core-voided-erasure-loses-the-document.md).
