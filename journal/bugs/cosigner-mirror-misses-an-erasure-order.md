# A mirror that restarted just after an order kept the document

**Found by** a model acting as tester of witnesses and mirrors, and as `record-mirror-restart-forgets-erasure` by one that checked a record of requests.

**How it showed.** A mirror was stopped between cosigning the order's round and hearing that it was saved. It served the document until its next daily check.

**Cause.** Orders that waited to be saved were only in memory, and only an upload put them there.

**Fix.** That list is gone: [the reconciler](../erasures.md) reads each entry when it becomes saved, however it came.

**Test.** `TestRestartBeforeAnOrderIsKnownToBeSavedDoesNotForgetIt`.
