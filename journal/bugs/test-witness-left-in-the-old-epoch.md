# A monitor's test failed under load, since a witness lacked the new epoch

**Found by** a model running the tests on a loaded machine.

**How it showed.** `TestOneMirrorDownDoesNotExcuseWithheldEntries` once failed as it showed each witness a checkpoint of epoch 2.

**Cause.** The test's. A recovery waits only for a quorum, and leaves the rest to the next leader. The test has no leader, and took all 40 to have the record.
Keeping one witness down during the recovery fails it every time.

**Fix.** `breakIn` gives every cosigner the record, as a leader would.

**Test.** The same one.
