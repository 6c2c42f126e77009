# WHOIS listed a network with `-M`, and "proved" with `-x` that there was none

**Found by** a model acting as tester of the clients and readers.

**How it showed.** One holding's record spanned two adjacent holdings. `-M` of its range listed both holdings, and `-x` of either found nothing.

**Cause.** A list took a holding for bare unless a record on that list described it, and a record of the whole range is not on it.

**Fix.** In wording 9 a list also counts the records at its edges, which it has already read. The random test then showed that `-m` hid the objects inside such a holding, so only a bare holding now hides any.
`-i org` lists such a record once, in place of its holdings.

**Test.** `TestEveryFlagAgreesWithTheExactLookups` and `TestAHoldersListHasTheRecordThatStandsForTwoHoldings`. The oracle of `TestEveryObjectInsideARangeIsListedOnce` had the same mistake as the code.

**Cost.** None beyond [the new wording](spec-whois-proves-routes-absent.md).

**Later.** RDAP's entity was [mended](entity-links-to-a-wider-record.md) in wording 11.
