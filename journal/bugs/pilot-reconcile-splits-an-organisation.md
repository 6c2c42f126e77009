# An organisation that got its first numbers became two holders

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** Its key named an empty holder, and the export had it twice. So it was for one that returned its last numbers.

**Cause.** Holders were not matched by their organisation's key.

**Fix.** They are, after identity and id. A `custody-id` cannot change and the handle must stay the key, so the rows state the id in `delegated-tail`, and exports take it from there.

**Test.** `TestAnOrganisationIsOneHolderWithOrWithoutNumbers`.

**Cost.** Such a holder is found by its key, and not by its id. An export by 0.11.0 gives its rows the key as their id. Holders that are split already stay so.
