# A recovery offered to give up a round of which every entry was in a source

**Found by** a model reproducing known issues.

**How it showed.** Each of 40 changes was true in one of two rehashed copies, at random, and had a flipped bit in its signature in
the other.

**Cause.** Mixtures were ranked by the copies' agreement alone, and at most 1,024 were tried for each half of a subtree.

**Fix.** Where mixtures are many, the search also tries the one made of the versions whose signatures hold. It is only one more
guess, so a witnessed forgery is found as before. The checks of a chunk stop after 16 disputes in a row that they do not settle.
Disputed seals, and versions that are all validly signed, still need the search, and can still end in `undecided-copies`. The
search without haste had no landmarks, and has them too.

**Test.** `TestCopiesThatAreWrongByTurnsAreToldApartByTheirSignatures`.
