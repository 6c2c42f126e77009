# A notice's draft of a sale was said to have chosen to drop no assignment

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A sale that had dropped assignments was undone and drafted again. `change submit` exited 1 with "its drafter chose that for 0", although the signers had chosen to drop them.

**Cause.** The count is an unsigned note, which the log does not have. A missing count was read as 0.

**Fix.** The message says that the draft has no count, and the manual that such a draft needs the flag again.

**Test.** `TestADraftWithNoCountIsNotSaidToHaveChosenNone`, seen failing.

**Cost.** None. The command still stops, on purpose: a recovery can bring back assignments that a thief had deleted, which the signers never saw.
