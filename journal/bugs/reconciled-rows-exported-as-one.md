# After `reconcile`, an export had other rows under an object than the dump

**Found by** the model that built `reconcile`.

**How it showed.** A later dump gave two alike rows one `inetnum`, and the delegated export then had one row. The reverse was wrong too: rows that were merged or recut under an imported object were exported as at the founding.

**Cause.** Such rows share one record, and only the founding import said where they start. Nothing kept a later dump's edges.

**Fix.** `reconcile` lists the rows' first numbers in further lines of the record's `delegated-tail`, wherever an export would otherwise be wrong. They outlast a claim, and so now do the registry's name and the extension columns that the custodian wrote, which the test found lost. The next run mends a registry that 0.9.0 reconciled.

| Option that lost | Why |
|---|---|
| Cut every record at the founding's rows, or at the holdings' edges | Rows that really merged would come apart, and rows that were recut have neither |
| A record for each row, inside the object | [The rows then hide the object](import-object-over-several-rows.md) |
| A new field | Release 0.9.0 would show it as a remark, so RDAP and WHOIS would need a new wording, and its leaders would let a member write it alone. It already hides and guards `delegated-tail`, and reads only its first line. |
| Let the importer write the list | Trustees on different releases would compute different manifests |

**Test.** `TestRowsThatALaterObjectSpansStayApart` and `TestRowsThatAreRecutUnderOneObjectFollowTheDump` in `internal/exporter`.
