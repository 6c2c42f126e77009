# After a hole, one stolen trustee's key stopped every sitting

**Found by** a model acting as tester, as `suspect-one-vouch-stops-every-sitting`.

**How it showed.** One key posted a vouch for a size among entries that a recovery had given up. Every honest sitting then failed, and none named the key.

**Cause.** A sitting computes each colleague's size, and a base at that one cannot be made. A multiple of 8,388,608 inside a hole would have done the same with no attacker.

**Fix.** The plan leaves out every size inside entries that were given up, and the sitting names whoever signed one. That is a warning and no dispute, since a trustee who still has the entries could have signed it honestly.

**Test.** `TestNoBaseIsComputedAmongEntriesThatWereGivenUp` in `internal/incident/sitting`.
