# After one more signature on a sent order, `upkeep` could say that nothing was fenced

**Found by** a model acting as tester of the fixes to nodes, from reading. A model acting as fixer reproduced it in a test.

**How it showed.** A trustee signed the order's file after it had been sent. With too few witnesses up, the next run said "nothing was fenced", though writes had stopped.

**Cause.** The order was compared with `fence-sent` byte for byte, signatures included.

**Fix.** Their digests are compared.

**Test.** The last step of `TestAnOrderThatWasSignedInPlaceIsNotSentIfNoRecordCouldFollow`.
