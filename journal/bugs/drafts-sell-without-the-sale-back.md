# A sale was drafted without the sale back

**Found by** a model acting as tester of notices, by reading. The model that fixed it reproduced it.

**How it showed.** Numbers left a holder and came back, and those transfers fell. The key that signed the way back had been retired since, so only the way out was drafted. Signing the drafts gave the numbers away.

**Cause.** Only a transfer that was first offered could withhold the earlier ones.

**Fix.** So does a fallen transfer with no draft, if it brought numbers back to a member that an offered one takes them from (`noteTransfer`). A thief's sale to anybody else, or to the pool, withholds nothing.

**Test.** `TestASaleIsNotDraftedWithoutTheSaleBack`, seen failing.

**Cost.** If the sale back was itself a theft, the first sale and the transfers before it must be made afresh.
