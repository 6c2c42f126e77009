# A stale copy kept the irregular changes that were to be voided

**Found by** a model acting as tester (`rulings2-stale-copy-keeps-what-was-to-be-voided`).

**How it showed.** The ruling went from `"irregular": "keep"` to `"void"`. `recover` was given the older copy, and certified an unapproved sale.

**Cause.** The note left that decision out, since its lack is noticed later. Its opposite was not.

**Caused by a fix?** No. 0.18.0 has it too, and the first fix of rulings (93cea305) missed it.

**Fix.** The note has each such decision, of a file or the flag. The opposite `--irregular` takes it back, as does `--take-back` [by its name](../rulings-as-decided.md).

**Test.** `TestADecisionIsGoneOrWeakerOnlyIfItIsTakenBackByName`.
