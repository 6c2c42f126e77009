# An earlier release's decision on irregular changes was not guarded

- **Found by** a model tester, as rulings3-earlier-directory-forgets-its-irregular-void.
- **How it showed.** 0.18.0 tried `"irregular": "void"`. After an upgrade, a stale file with `"keep"` certified the unapproved sale.
- **Cause.** Only the note's new list of decisions was read, and never the draft that 0.18.0 kept.
- **Did a fix cause it?** No: 0.18.0 fails too, and the fix missed it.
- **Fix.** A note without that list takes it from its draft. A new note always has the list, even if it is empty. See [the design](../rulings-as-decided.md).
- **Test.** incident/audit `TestAnEarlierReleasesDecisionOnIrregularChangesIsGuardedUntilItIsTakenBack`.
