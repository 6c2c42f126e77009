# WHOIS proved zones absent from a range that is no prefix

**Found by** a model acting as tester of the fixes to the watch, the follower and WHOIS.

**How it showed.** 10.1.0.0/22 was delegated. `-M -T domain 10.1.2.0 - 10.1.4.255` left out its zones, and `verify` vouched for that. A random comparison of lists with lookups found it.

**Cause.** A list took the prefixes inside its range and around it, and not those that reach over one end. The test of agreement asked only for prefixes.

**Fix.** The list also takes the records at its two ends. That needs other proofs, so it is wording 10.

**Test.** `TestAListHasTheZonesOfPrefixesThatReachOverItsEnds`.

**Cost.** A few more proofs in such a list.
