# A confirmed change fell in the run that ruled its key stolen

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** `rule --stolen KEY@N --accept FILE` undid the sale that the file confirmed, with a caution.

**Cause.** Exceptions were worked out from the ruling before the step.

**Fix.** What accepted files confirm is excepted once all of the step's thefts are in the draft.

**Test.** `TestAnAcceptedConfirmationIsExceptedFromATheftOfTheSameStep`, seen failing.

**Cost.** None.
