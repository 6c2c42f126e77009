# In an epoch that escrows, a draft could leave out a quorum's answers as unsaved

**Found by** a model acting as tester of cosigning and the head, by reading. A model fixing the list of cuts reproduced it in a unit test.

**How it showed.** Two lying mirrors escrowed a longer head on another branch, and the draft listed the true answers as `unsaved`. A trustee's check of its proofs passed, with no cut.

**Cause.** `CheckHead` counted those answers, and only an epoch of the old kind went on to ask for the proof that they were unsaved.

**Fix.** `CheckHead` refuses such lines in an epoch that escrows. No release has written any there.

**Test.** `TestAnswersOnAnotherBranchCannotBeCalledUnsavedInAnEpochThatEscrows`, seen failing.

**Cost.** None.
