# A replica on an old disk that missed the witnesses at its start went on serving old answers

**Found by** a model acting as tester, with a record of clients' requests.

**How it showed.** Replicas started from a backup, with the mirrors down, 5 s before their links came up. They named a sold block's seller until a mirror returned, although every witness was in reach.

**Cause.** A replica decided once whether to serve. One that had heard no quorum never asked again.

**Fix.** It repeats the same check until a quorum has answered, and answers 503 once that shows saved history which it lacks. It then also vouches to its peers, which it never did before.

**Tests.** `TestOldDiskStopsServingOnceTheWitnessesAnswer` in `internal/replica`.

**Cost.** Such a replica keeps asking the cosigners for as long as their outage lasts.
