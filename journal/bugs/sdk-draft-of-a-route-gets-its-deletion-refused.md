# A route's draft got that of its deletion refused

**Found by** a model acting as tester of clients, with a fuzzer.

**How it showed.** A route and a later `record delete --holding --whole` both fell. The route's draft was saved, the deletion's was refused, and the route counted again.

**Cause.** All drafts have one `seen`, and a leader lets nothing wipe routing that it has not seen.

**Fix.** The drafts that a whole wipe of a holding's record undoes are left out (`noteWipe`), at the cost of one more reading of the fallen changes.

**Test.** `TestNoDraftOfARouteGetsItsDeletionRefused`.

**Untried.** A wipe of only part of a record. Also, one holder's drafts of a record conflict if their first signatures differ, as [a seller's and a buyer's do](letter-sellers-draft-gets-the-buyers-refused.md); the tester saw that once.
