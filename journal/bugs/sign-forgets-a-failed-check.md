# `trustee sign` signed a record that the check had called wrong

**Found by** a model, by reading the manual.

**How it shows.** After `trustee check` exited 4, `trustee sign` with the same key signed at a plain yes, as it did a record that nobody had checked.

**Cause.** Nothing kept a check's outcome.

**Fix.** It is noted beside the ledger. A wrong record takes `--despite-check`, and an unchecked one another word than yes.

**Test.** `TestATrusteeSignsNoCutUntypedAndNoRecordUncheckedOrWrongByMistake`.
