# WHOIS listed every covering route

**Found by** a model acting as tester, as `clients-whois-lists-every-covering-route`.

**How it showed.** A plain query gave the routes of a /24, a /20 and a /16, as `-L` does, and `-l` gave both of the larger.

**Cause.** Only networks went through the choice of the most specific.

**Fix.** Without `-L`, only the routes of the longest prefix that is left are printed, and likewise one domain.

**Test.** `TestOnlyTheMostSpecificRoutesAndDomainAreListedWithoutCapitalL`.

**Cost.** The wording is now 14. An earlier `verify` cannot check it, and a saved answer with several covering prefixes is no longer proven.
