# A block in more than a page of holdings was shown with no holder

**Found by** a model acting as tester of the rules.

**How it showed.** `lookup` gave `null`, commands said that no one holder held the block, and `change submit` skipped its count of assignments.

**Cause.** A page names the holder only if it has all the holdings, and callers took its absence for an answer.

**Fix.** `Client.SoleHolder` reads on while the holdings are one holder's without a gap. The count of assignments does not depend on the holder.

**Test.** `TestHolderOfMoreThanAPageOfHoldingsIsFound`.
