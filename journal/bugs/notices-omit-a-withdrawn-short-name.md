# A recovery's lists left out the short names that it withdrew or restored

**Found by** a model acting as tester of 0.14.0.

**How it showed.** A change that fell had given an AS set a short name, and ended another's. Filters by either name changed with the recovery, and neither the report nor the notice said so.

**Cause.** The lists compare what a record says of routing, and the field of short names is read apart from that.

**Fix.** They compare that field too, once the registry has version 7 of the rules.

**Test.** `TestANoticeListsTheShortNamesThatARecoveryWithdrawsAndRestores`, seen failing.
