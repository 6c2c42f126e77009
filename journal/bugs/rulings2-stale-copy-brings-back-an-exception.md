# A stale copy brought back an exception

**Found by** a model acting as tester (`rulings2-stale-copy-brings-back-an-exception`).

**How it showed.** An exception was deleted from the ruling, and an audit undid the sale. `recover` was given an older copy, and certified the sale.

**Cause.** A file passed if it had every tried item. But an exception is an item that weakens a theft, and what was taken back was forgotten.

**Caused by a fix?** No. 0.18.0 has it too, and the first fix of rulings (93cea305) missed it.

**Fix.** A new exception to a tried theft is a loss, and so is the return of anything that was taken back. Each must be accepted [by its name](../rulings-as-decided.md).

**Test.** `TestADecisionIsGoneOrWeakerOnlyIfItIsTakenBackByName` and `TestARecoveryCertifiesJustWhatPeopleDecided`.

**Cost.** An exception that is added by hand takes a `--take-back`. `rule --except` does not.
