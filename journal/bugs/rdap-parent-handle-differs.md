# RDAP's `parentHandle` differed from the handle at its `up` link

**Found by** a model acting as tester of the clients and connectors, as a lead. Random records showed it 30 times in 200 registries.

**How it showed.** An assignment that fills its holding had `-assignment` in its handle, but not in its child's `parentHandle`.

**Cause.** The suffix depended on the holding being among the covering objects. A record for a part of the holding takes its place there.

**Fix.** In wording 3, each covering object carries the holding's range. The same random registries then showed no difference.

**Test.** `TestAParentHasTheHandleThatItsChildGivesIt`.
