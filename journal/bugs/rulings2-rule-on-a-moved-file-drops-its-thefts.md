# A ruling that was moved away lost its thefts

**Found by** a model acting as tester (`rulings2-rule-on-a-moved-file-drops-its-thefts`).

**How it showed.** The file was moved, and `rule` made another at its path, with another theft. The recovery certified the first theft.

**Cause.** `Draft.MayBeEditOf` took the new file for a correction of the old.

**Caused by a fix?** No. 0.18.0 has it too, and the first fix of rulings (93cea305) missed it.

**Fix.** The guess is deleted. A decision is taken back only [by its name](../rulings-as-decided.md).

**Test.** `TestADecisionIsGoneOrWeakerOnlyIfItIsTakenBackByName` and `TestARecoveryCertifiesJustWhatPeopleDecided`.

**Cost.** Each correction by hand takes a `--take-back`.
