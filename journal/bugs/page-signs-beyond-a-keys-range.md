# The page let a key sign outside its range or role

**Found by** a model tester, in Chromium on 0.17.0: row W18 of the page's faults.

**How it showed.** It then said "pass it on". A range that the holder lacks was also given to a contact unremarked.

**Cause.** Any live contact of a party was taken to count.

**Fix.** `client.CountsFor` asks the rules whether the key can take the place of one among the fewest that suffice. Asking whether it suffices alone would turn away the second key that a routing threshold needs. Bundles are exempt, since an earlier change may give the role. A range that is not held is warned of.

**Test.** `TestAKeyIsNotAskedToSignBeyondItsRangeOrRole` and `TestAKeyThatDoesNotCountIsNeverNeeded`.
