# With several registrars, any one key could empty the pool

**Found by** a model that read the manual for caveats.

**How it showed.** A roster without `registrar-quorum` got 1, however many registrars it listed.

**Cause.** That was the default.

**Fix.** Such a roster is refused until it says. A majority as the default was rejected: it would show only after the founding, when the first allocation is refused.

**Test.** `TestRosterMistakesNameTheirLine`.
