# One member could take all the turns for wide changes

**Found by** a model that attacked recent fixes, as a lead. Turns were never released.

**How it showed.** In a test, 50 requests of one holder filled the queue for longer than another's request waits, and that one was refused as busy.

**Cause.** The queue was of requests.

**Fix.** Each holder has one place in it.

**Test.** `TestOneHolderCannotTakeAllWideTurns`. The same model found six earlier fixes that no test missed when they were undone. They now have
`TestAChangeIsNeverAdmittedOnPartOfTheRecordsThatItMeets`, `TestAChangeIsRefusedBeforeItsFieldsAreCopiedToManyPieces`, `TestWideChangesTakeAQuarterOfTheTime`,
an order in `TestWideChangesWaitForATurnAndHoldUpNoOtherWrite`, `TestAnAccountIsKeptUntilItsDebtIsPaidAndThenForgotten` and `TestTheNextPageStartsJustWhereACutOneEnded`.
