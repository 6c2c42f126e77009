# A sale of other numbers changed a bought block's country

**Found by** a model acting as tester, as `clients2-export-changes-a-bought-blocks-country`.

**How it showed.** A holder with no `country` bought a /24, which was exported with the country of its one imported row. When it sold that row, the /24 became `ZZ`, and the past sale lost its country. RDAP never had one.

**Cause.** The fallback went by the imported rows that the holder has today.

**Fix.** It goes by the founding's rows, which never change.

**Test.** `TestASaleOfOtherNumbersChangesNoBoughtBlocksCountry`.

**Still open.** RDAP and WHOIS give no country for such a block, so the tester's script still fails: `TestKnownIssueRDAPLacksTheCountryThatABoughtBlockIsExportedWith`. Their proofs are of the state, which may no longer have those rows. To have the import give each holder a `country` was rejected without building it: `reconcile` would then write every holder of an existing registry, and raise an alarm for every member. The registrar and the holder can set that field.
