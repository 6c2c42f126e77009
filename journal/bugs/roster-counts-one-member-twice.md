# A roster could count one key or one server as two members

**Found by** a model reading the roster's checks.

**How it showed.** Two witnesses with one URL were accepted, though only one key answers there. So were a key and its negative, and, written as a verifier key, a key plus a
point of small order. `trust show` then gave a margin that the roster did not have.

**Cause.** Members were compared by the bytes of their names and keys.

**Fix.** `Config.CheckMargin` compares keys up to sign and torsion, and URLs up to spelling, at a founding and for each later roster. Stored rosters still open, and a pair
that the present epoch has does not hold up a recovery. No check can see that one operator holds two unrelated keys.

**Test.** `TestTwoMembersThatAreOneAreRefusedOnlyWhenTheyAreAdmitted` in `trust`.
