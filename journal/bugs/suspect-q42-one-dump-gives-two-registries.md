# The same data gives different fields by different ways in (open)

**Found by** a model that listed the known bugs from the manual and the journal. A test showed it before 0.14.0.

**How it shows.** A registry with bare rows is exported and imported again, and gains `source` and `organisation` fields. And an import exports `country: UK` as it came, while `reconcile` stores that line as a remark. No value is lost.

**Cause.** The export makes up objects for bare rows, and [an import cannot tell them from real ones](reimport-turns-an-as-row-into-assignments.md). A leader [refuses a value that breaks its standard](values-break-their-standard.md), and an import does not pass a leader.

**Untried.** The export could mark its own objects. For the country, a leader could spare the custodian, but one of an earlier release would then refuse the whole change, which is worse than a remark. A first guess, that the export shows both as remarks, was wrong.

**Test.** `TestKnownIssueASecondImportGainsFields`, `TestKnownIssueReconcilingMakesARemarkOfACountryThatAnImportKeeps`.
