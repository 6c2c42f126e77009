# A restored audit's directory showed a mirror the same nonce again

**Found by** a model acting as tester of suspected bugs.

**How it showed.** A mirror kept its answer and dropped its documents. After the directory was restored, the audit called them confirmed.

**Cause.** Only the directory noted which nonces were spent.

**Fix.** The tokens are used only while their file has the inode and change time with which it was written, on the same boot of the machine.

**Left.** A running machine, or its file system, that is rolled back keeps all three. Nothing on it can tell that.

**Test.** `TestARestoredDirectoryShowsNoNonceAgain`, seen failing.

**Cost.** One download of the documents after an upgrade, a copy or a restart. The directory gains `documents.tokens.origin`.

**Later.** The tokens were cut in f58371c9, so an audit keeps no nonce that a rollback could bring back.
