# `record sync` published a row that had been taken out of the file

**Found by** a model tester of release 0.17.0, as `clients-sync-publishes-a-withdrawn-row`.

**How it showed.** It sent a lost creation again, with its personal data, and then pruned the record.

**Cause.** The step's values were checked only where the file listed its record, and then only against the file's own.

**Fix.** Every value that a step would newly publish passes this run's checks, or nothing is sent.

**Test.** `TestASyncSendsNoEarlierStepThatItsFileCannotPutRight`.
