# An upkeep sent an order that was signed in place, though no record could follow

**Found by** a model that fixed the nodes, from a lead that another had left. It reproduced it in the test below.

**How it showed.** The trustees signed the file in the upkeep's directory, and not copies of it. Two witnesses that the upkeep was to drop were down by the next run. That run fenced the rest, and could draft no record. With stock witnesses in the quorum, writes would have gone on until then.

**Cause.** The check that a record could follow was skipped for an order with all its signatures, on the guess that an earlier run had sent it. The roll call does not cover this, since it asks for the next epoch's quorum.

**Fix.** A run copies the order to `fence-sent` just before it sends it. Only that file skips the check.

**Cost.** A directory of an earlier release lacks the file. If its order is out and too few witnesses are up, the error says that nothing was fenced, which is true only of that run.

**Test.** `TestAnOrderThatWasSignedInPlaceIsNotSentIfNoRecordCouldFollow`.
