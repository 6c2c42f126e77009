# The final findings counted no bad documents in a directory that had lost some

**Found by** a model acting as tester of the change on [reach](../reach-of-new-nodes.md).

**How it showed.** `recover --source backup --source URL` gave the backup `bad_documents: 0`. 0.12.0 counted them in that case.

**Cause.** Sources that are opened again go by absolute path, and the findings by the path as it was typed. The change made that happen whenever any source is out of reach.

**Fix.** The second check takes its names from the findings.

**Test.** `TestADirectoryThatLostDocumentsIsStillBlamedOnceItIsOpenedAgain`, seen failing.

**Cost.** None.
