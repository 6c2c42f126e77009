# After a `give_up`, every audit called sound copies damaged

**Found by** models acting as testers of the cosigners and of the operator's tools (also as
operator-given-up-entries-called-damage).

**How it showed.** Audits exited 4 for good, with the whole chunk around the hole listed as damaged in every copy. With a small
hole in the tail, copies agreed only up to it.

**Cause.** A copy counted as holding a chunk only if no entry was absent, and its hashes were computed without the records' holes.

**Fix.** The pool of sources knows what the chain's records gave up. Those hashes stand in for the absent entries, in reading and
in bisecting.

**Test.** `TestWhatTheTrusteesGaveUpIsNoDamage`, `TestACopyAgreesPastASmallHoleThatWasGivenUp`.
