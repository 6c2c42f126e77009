# A routed block could be given a name only by ending its route

**Found by** a model tester, in Chromium on 0.17.0: row W20 of the page's faults.

**How it showed.** The only way on was "Replace it".

**Cause.** Routes are fields of the holding's own record, which therefore existed, though no screen listed it.

**Fix.** Adding that record is drafted as an edit if it writes over no value. The first try did so only for a record with nothing but routes, and failed on an imported block.

**Test.** `TestARoutedBlockCanBeNamedAndKeepsItsRoute`.
