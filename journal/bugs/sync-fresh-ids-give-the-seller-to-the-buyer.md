# With fresh opaque ids, `reconcile` took a buyer for the seller

**Found by** a model acting as tester of imports, exports and `reconcile`.

**How it showed.** One organisation sold its blocks to a new one, and the rows kept their dates. No transfer was saved, and the seller's key was proven to hold what it had sold. No release has this.

**Cause.** The fix for fresh ids matched holders by their rows alone, although the RPSL dump named another organisation.

**Fix.** Ids are restored once organisations are paired with holders, and two holders of different organisations are no match.

**Test.** `TestFreshIDsHideNoSaleToAnotherOrganisation`, seen failing.

**Cost.** An organisation that changes its key while all ids are fresh counts as a buyer, as in 0.11.0. Where either holder has no organisation, such a sale still cannot be told from a fresh id.
