# `--take-back` did nothing if the file still had the decision

- **Found by** a model tester, as rulings3-take-back-is-ignored-if-the-file-has-it.
- **How it showed.** `recover --take-back` of an exception, with the edit forgotten, certified that exception.
- **Cause.** Names were matched only against what the file lost.
- **Did a fix cause it?** Yes: the flag came with a fix.
- **Fix.** `audit` and `recover` refuse a name that the ruling still has. See [the design](../rulings-as-decided.md).
- **Test.** incident/audit `TestADecisionIsGoneOrWeakerOnlyIfItIsTakenBackByName`.
