# The same data gives different fields by different ways in

**Found by** a model that listed the known bugs from the manual and the journal. A test showed it before 0.14.0.

**How it shows.** A registry with bare rows is exported and imported again, and gains `source` and `organisation` fields. And an import exports `country: UK` as it came, while `reconcile` stores that line as a remark. No value is lost.

**Cause.** The export makes up objects for bare rows, and [an import cannot tell them from real ones](reimport-turns-an-as-row-into-assignments.md). A leader [refuses a value that breaks its standard](values-break-their-standard.md), and an import does not pass a leader.

**Fix, for bare rows.** The export puts a comment before each object that it makes up. An import leaves out such an object's `source`, and an organisation that says nothing else. No earlier file gets another manifest, and `reconcile` reads a dump as before. `TestASecondImportGainsNoFields` was seen failing, and `TestAMadeUpObjectKeepsWhatIsAddedToIt` guards an edited export.

**Cost.** Two more lines for each such object. Programs before 0.14.0 ignore the comment, so all trustees must import such an export with one release. The comment first stood in the object's own paragraph, and a test's simple reader then lost the object.

**A failed attempt, for the country** (`eade9153`, reverted). The leader spared the custodian, and `reconcile` wrote the value as it came. The known issue's test passed, but it was worse than the bug:

- A real replica of 0.13.0 refused the whole record in every run, where today it saves it with a remark.
- The RPSL export believes the custodian's values, so it gave `country: Kenya` as a fact, and `TestReconcilingKeepsABadValueAsARemarkAndRenamesAHolder` failed. An online key could then publish any value that today takes the trustees' import.

Having the import make the remark would change the manifests of real dumps, which would no longer come out as they went in.

**Fix, for the country, in 0.15.0.** Both commands stop at such a value until given `--accept-loss bad-values`. With it the two ways still store the value differently, and RDAP and WHOIS show both as a remark. `TestNeitherImportNorReconcileTakesABadValueInSilence`.

**Tested since.** A registry of AFRINIC's delegated file exports two files that give its own manifest again. Imported without the delegated file, the made-up objects lose their source too, so the new registry exports them under its own name, where 0.13.0 kept `AFRINIC`. The report counts each dropped organisation under duplicates.
