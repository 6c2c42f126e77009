# RDAP and WHOIS cut a record that was all one holder's

**Found by** a model that attacked recent fixes. The fix for `client-object-shown-with-two-holders` caused it, and it was never released.

**How it showed.** A /14 record over 1,024 holdings of its own holder was shown as `20.0.0.0 - 20.3.231.255`, or as a /24, by the address asked. The answers verified.

**Cause.** The search for the holder's run read one page from the record's start, and took the page's end for the run's.

**Fix.** It goes outwards from the address, in growing blocks and through every page, until the run or the record ends. Paging from the record's start would have made each lookup
under a large imported record prove its neighbours' holdings. A signed holding record needs no search, since every transfer drops it.
Past 4 MiB of proof the object is shown whole with no holder, and never cut. A query for more than 100 holdings of one holder now names that holder too.
A lookup that proves to be long waits for its address's turn, which it did not. All of this amends version 3 of the wording.

**Test.** `TestARecordOverManyHoldingsIsTheSameAtEveryAddress`, `TestAnObjectWhoseHoldingsAreTooManyToProveIsWholeAndNamesNoHolder`, `TestOnlyALookupThatProvesManyHoldingsWaitsForATurn`.
