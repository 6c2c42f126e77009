# An edit contact filled a holder's table with removed fields, for good

**Found by** a model acting as tester of the rules.

**How it showed.** After about 2,100 removals of fields that never existed, neither the manager nor the trustees could write a field.

**Cause.** A removed field keeps its row, the limit counts those rows, and a holder cannot be created afresh.

**Fix.** Orders pass the limit. In [version 4](../rules-4.md), removing any field frees the rows of earlier removals, and the refusal says so.

**Test.** `TestRemovedFieldsDoNotFillAHolderForGood` and `TestAHoldersWritesKeepNoOrderOut` in `rules`.
