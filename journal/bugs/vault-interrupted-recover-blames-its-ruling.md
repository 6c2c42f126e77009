# An interrupted `recover` blamed its ruling or its sources

**Found by** a model acting as tester of the operator's tools, which left it as a lead.

**How it showed.** After SIGINT or SIGTERM, `recover` and `trustee check` could end with "the ruling voids entry N, and the head has no change there", or "the sources no longer hold the head". Both were false, and the next run worked.

**Cause.** An entry that was not read looks like one that is not there.

**Fix.** Both places report the interruption instead. The other caller of `EntriesAt` draws no conclusion from an absent entry.

**Cost.** None.

**Test.** `TestAnInterruptedReadFindsNoFaultWithARuling`, seen failing. The second message has no test.
