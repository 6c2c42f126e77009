# WHOIS "proved" that nothing lay around a network inside an allocation

**Found by** a model acting as tester of the members' commands.

**How it showed.** With a holding's record on one /24 of a /16, `-l` of the /24 found nothing, and `-L` and RDAP's parent lacked the /16. Under a wider assignment, `-L` put a holding out of order. `-l` and `-T as-block` of one AS number missed its block.

**Cause.** Lookups took a holding for described by a record of any part of it, where lists demanded all of it. A bare holding came last, whatever its size.

**Fix.** In wording 9 both use `describesAll`, and `-l` and `-L` sort by size. A run of AS numbers is not narrowed where its block is asked for.

Sorting the holding in for every lookup was tried first. A plain lookup under a wide assignment then showed a holding with no fields, which `TestARecordOverManyHoldingsIsTheSameAtEveryAddress` forbids.

**Test.** `TestEveryFlagAgreesWithTheExactLookups` and `TestNothingThatExistsIsProvenAbsentUnderAnotherKey`.

**Cost.** None beyond [the new wording](spec-whois-proves-routes-absent.md).
