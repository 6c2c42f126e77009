# A file with an empty list withdrew every theft

**Found by** a model acting as tester (`rulings2-empty-list-withdraws-the-thefts`).

**How it showed.** `recover` was given `{"keep": []}` beside a tried ruling. It exited 0, and the thief kept the block.

**Cause.** Any draft that encodes as `{}` counted as a withdrawal.

**Caused by a fix?** No. 0.18.0 has it too, and the first fix of rulings (93cea305) missed it.

**Fix.** No file withdraws anything. A decision is taken back only [by its name](../rulings-as-decided.md).

**Test.** `TestADecisionIsGoneOrWeakerOnlyIfItIsTakenBackByName` and `TestARecoveryCertifiesJustWhatPeopleDecided`.

**Cost.** A script that withdraws a ruling with `{}` must add `--take-back`.
