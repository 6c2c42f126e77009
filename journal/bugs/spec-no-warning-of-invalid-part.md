# Nothing warned that a part becomes invalid when a more specific route stays

**Found by** a model acting as tester of the standards.

**How it showed.** A sale ended a /22's route with the maximum length 24. A /24 in it had a route for another origin, so its announcement became invalid. The warning was that for the harmless case.

**Cause.** Only routes that cover the whole ended prefix were read.

**Fix.** If an ended or shortened route allowed parts, the routes within its prefix are read too, and `inforce.InvalidParts` names each part that no standing route allows.

**Test.** `TestAPartThatBecomesInvalidIsNamed`.

**Cost.** Such a change reads all the records within that prefix, once for a bundle.
