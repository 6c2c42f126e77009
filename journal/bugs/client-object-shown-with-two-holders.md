# RDAP and WHOIS gave a holder numbers that another held

**Found by** a model acting as tester of the clients.

**How it showed.** An order moved half of an assignment's numbers and kept the assignment. A query for an address in that half gave all of the
assignment to the new holder, and the answer verified.

**Cause.** `Covering` gave each record the holder of the numbers that were asked for, however far the record reached.

**Fix.** Version 3 of the wording cuts such an object to the holder's adjoining holdings. Showing it whole with no holder would have hidden who holds the address.
The part keeps the record's fields, its mailbox too: the order kept them, and the new holder can edit them. It costs one more query for a record that reaches
past the holding. Version 3 also has the fixes of `client-whois-more-specific`, `client-holdings-denies-prefixed-holder` and `client-whois-denies-aut-nums`.
A verifier of 0.4.0 cannot check its answers, and says so.

**Test.** `TestNoObjectGivesAHolderAnothersNumbers`, `TestAnswersSavedInVersion2StillVerify`.
