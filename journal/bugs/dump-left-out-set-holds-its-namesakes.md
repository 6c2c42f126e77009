# A set that was never imported failed every run

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** The dump had an `AS-CUSTOMERS` with no owner, and an `AS64500:AS-CUSTOMERS`. The founding's own files gave status 2, and the second set could not be deleted.

**Cause.** A set that was left out stood for every stored set with that short name. Commit 3a13425d brought this, and no release had it.

**Fix.** It stands only for the set of its own name, or of its own AS number, and for none that another object gives.

**Test.** `TestASetThatIsLeftOutStandsOnlyForItself`.

**Cost.** A set that came after the founding under a short name ends if the dump no longer shows its owner. Every run until then asks for it to be renamed.
