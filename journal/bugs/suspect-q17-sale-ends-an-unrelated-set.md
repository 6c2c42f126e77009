# A sale of addresses ended the seller's AS set

**Found by** a model acting as tester of suspected bugs.

**How it showed.** A holder sold its higher /16, and kept its AS number. `as-set show` then said that its set of 600 members must be signed again.

**Cause.** The set's pages lay in records at those addresses.

**Fix.** [Version 7 of the rules](../rules-7.md) keeps no page at an address. `Client.Losses` reads `sets:`, so the sale of the AS number itself still warns, and stops at a set that was saved since its drafting.

**Test.** `TestOnlyTheSaleOfItsNumberEndsASet`, seen failing under version 6, and `TestBgpq4GetsACustomersLargeSetWhateverAddressesItSells`. The script exits 0.

**Cost.** It holds once the trustees adopt version 7, and members' programs must be upgraded to read or change sets.
