# After a cut, a watch of two holders skipped one holder's changes

**Found by** a model tester of release 0.17.0, as `clients-watch-of-two-misses-changes-after-a-cut`.

**How it showed.** One holder went on from a position on a branch that was given up, and another started at 0. A new contact of the first was never printed.

**Cause.** The base was chosen by the first holder's old entry. The cut then took that holder back below the base, where the feed had only the other's entries.

**Fix.** Each member adopts the chain before the base is chosen. At a cut that the watch learns of later, the feed already dropped what it took from the base.

**Test.** `TestACutTakesNoHolderBackIntoAnothersExtract`, and `TestEveryWayToStartLearnsAllThatTheWholeLogShows`, whose six seeds all showed it.
