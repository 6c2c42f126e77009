# `record sync` published a value that `reconcile` had withdrawn

**Found by** a model tester, as `members2-sync-publishes-what-reconcile-withdrew`.

**How it showed.** A step of `reconcile` was lost, and the dump corrected. A sync from the same memory sent the step again.

**Caused by a fix?** Yes, b3429720, which gave `reconcile` its notes.

**Cause.** Both wrote `.batch` notes, and a sync took each for its own.

**Fix.** A batch has a kind, which ends its file's name. A sync reads only its own.

**Test.** `TestASyncSendsNoStepOfAReconcile`.
