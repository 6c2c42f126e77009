# From a base, `attend` said that `recover` would refuse a ruling which it takes

**Found by** a model acting as tester, as `board-base-calls-a-sound-ruling-refused`.

**How it showed.** A ruling kept a lapsed sale that lay before a base. Each fence's screen said that the entry was no irregular change, and the record's screen then opened with `CHANGED`.

**Cause.** A base does not carry lapsed sales. The check took their absence from its own list for absence from the log, and compared the record's count for the whole log with its own.

**Fix.** A kept entry before the base is left to `recover`, which tries the ruling before the fence. To replay from there would cost hours and change no root. Two checks from bases compare their own counts, and the record's screen says how many kept changes the check did not find, and why.

**Test.** `TestATrusteeIsToldTheSameFromEveryStart` and `TestACheckAfterALoss` in `internal/e2e/sources`, and `TestALapsedSaleBeforeTheBaseIsNoChangeSinceTheFence` in `internal/incident/attendance`.
