# Values that break their standard were saved and served

**Found by** a model that used the product as an outside user would, on release 0.7.0.

**How it showed.** `country=XX` and `origin=banana` were saved, and any program but the command could save any value. RDAP and WHOIS gave them as facts.

**Cause.** Only the command checked, only some fields, and only their shape.

**Fix.** The leader checks each field that has a standard. Wording 5 of the answers, and the RPSL export, show a stored bad value as a remark. An import notes it and keeps it: LACNIC's dump has the country `UK` 82 times.

**Test.** `TestAValueMustFitItsStandard`, `TestAValueThatBreaksItsStandardIsRefusedUnlessItIsStored`, `TestAStoredValueThatBreaksItsStandardIsOnlyARemark`.
