# An organisation's key that had moved named its former holder

**Found by** a model acting as tester of 5c0bf9d9, which caused it. No release has it.

**How it showed.** A later dump gave two ids each other's organisation. `operator hold holder:ORG-A` exited 0, and held ORG-B's holder. Once ORG-A's holder was claimed, lookups, WHOIS, RDAP and `transfer --to ORG-A` gave ORG-B's too.

**Cause.** Since [that fix](moved-organisation-swaps-holders.md) the key moves, and the identity that was made from it stays. A hold went by the identity alone, and lookups fell back on it when no other holder was suggested.

**Fix.** Holds find a name as lookups do. In a registry with a custodian, a holder that no longer shows its imported key is no answer for it (`Holder.AnswersTo`). Without one no key can move, so it still is.

**Cost.** There, a key that a dump has dropped, or that its member has overwritten, is denied as a handle. The state cannot tell those from a key that went to a holder which was then claimed. `verify` gives status 3 to an older answer that found such a holder.

**Tests.** `TestAKeyThatACustodianMayHaveMovedLeadsToNoFormerHolder` and `TestAKeyThatHasMovedLeadsToItsNewHolder`, both seen failing.
