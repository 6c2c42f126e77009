# A set that had lost a page silently shortened the filters that included it

**Found by** a model acting as tester of suspected bugs.

**How it showed.** A customer sold the addresses of its set's pages. Its upstream's `!a` then succeeded without the customer's prefixes. For the set itself it gave `D`, and so an empty filter.

**Cause.** `inforce.Members` gave one answer for an incomplete set and an absent one, which may be another registry's.

**Fix.** It tells them apart. For an incomplete set the follower closes the connection and logs the name, as in [spec-customer-empties-upstream-filter](spec-customer-empties-upstream-filter.md). Under [version 7](../rules-7.md) no sale takes a page.

**Test.** `TestNoFilterIsGivenWithoutTheMembersOfALostPage`, seen failing. The script exits 0.

**Cost.** The upstream's filter is not updated until the set is signed again or removed.
