# One ROA for an IPv4-mapped prefix stops `route compare`

**Found by** a model acting as tester of outside formats in 0.11.0, as a lead. A model that checked the leads reproduced it on the programs before 0.14.0.

**How it shows.** A validator's file with a ROA for `::ffff:192.0.2.0/120` is refused whole, with status 1, though the registry has no such numbers. Without that item it is compared.

**Cause.** `ParseVRP` reads each item as a route that a holder could sign, and no holder may sign one for a mapped prefix.

**Fix.** It is compared as the IPv4 route that some programs take it for, and listed as it was written. To drop it would have let a thief hide a route that way.

**Test.** `TestAMappedPrefixNeitherStopsAComparisonNorHidesFromIt`.
