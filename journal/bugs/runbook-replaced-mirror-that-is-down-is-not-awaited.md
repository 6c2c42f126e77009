# A recovery called missing the documents of mirrors that it had replaced while they were down

**Found by** a model acting as tester of the operator's tools in an incident.

**How it showed.** It exited 0 with one missing, and a later run with a backup added nothing.

**Cause.** Opening the sources again forgot those that had never opened, and the second look added only the new epoch's mirrors.

**Fix.** Nothing is published as missing until the mirrors of both epochs were asked. One that does not answer leaves it unread.

**Test.** `TestARecoveryEndsOnlyOnceTheNewNodesCanGetAllThatAnySourceHad`, seen failing.

**Cost.** If a document is nowhere and a mirror is gone for good, `recover` exits 6 until `--skip-mirror` names that mirror.
